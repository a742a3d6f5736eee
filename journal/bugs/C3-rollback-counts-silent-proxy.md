# C3: A rollback was done while a proxy had the old weight

- **Found by:** A model tester.
- **Symptom:** `TestRollbackDuringACutRestoresRoutingAtBothSites` failed once in a full run.
- **Cause:** A proxy that had not reported for 3.5 s counted as routed. The test's proxy reports only on a change, and the declined advance before the rollback takes 4 s, so the result raced with the snapshot in every run.
- **Fix:** A rollback or an undo leaves a site unrouted while a silent proxy lacks the routing.
- **Test:** `TestRollbackIsIncompleteWhileASilentProxyHasTheOldWeight`. The original test is unchanged, and then passed 20 of 20 runs beside two labs.
- **Cost:** With a dead proxy in the inventory, a rollback exits with 5 after about 13 s. Ownership does not wait. An advance still only warns about a silent proxy.
