# R34: A rollback dialog moved databases that it had not shown

- **Found by:** A model tester.
- **Options:** Declining on a changed digest, as for an advance, would delay the routing in an incident.
- **Fix:** The command lists the resources that the dialog showed when it was opened. The weight falls and earlier orders are fenced as usual, but no other resource is
  handed over, and the result is incomplete with a split batch. The dialog offers a separate confirmation. A return that is already running is not limited.
- **Test:** `TestRollbackHandsOverOnlyItsConfirmedResources`, `TestRollbackDialogConfirmsNoResourceThatMovedAfterItOpened`.
