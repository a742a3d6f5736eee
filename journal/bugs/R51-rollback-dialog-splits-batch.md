# R51: an outdated rollback dialog split its batch

- **Found by:** A model tester.
- **Symptom:** After a cutover under the open dialog, its default returned the services but no resource, unlike the command line that it showed.
- **Cause:** The return of the resources that had moved since was optional, and off by default.
- **Fix:** The dialog says that the batch would be split, and needs that confirmation. A move that the page has not seen yet still ends with the outcome `incomplete`, which names the resources.
- **Test:** `TestRollbackDialogConfirmsNoResourceThatMovedAfterItOpened` in the browser.
- **Cost:** One more click in that case.
