# D18: False results of a rollback and of `migrate`

- **Found by:** A model tester.
- **Symptom:** A batch was `split` in a cut although nothing had moved, and `migrate` exited with 3 after moving a batch.
- **Cause:** The target site waited for the source site's fence, which it could not see. `migrate` returned the last batch's code.
- **Fix:** A resource for which no order can be running needs no fence. `migrate` exits with 5, and with 4 where an abort between two batches gave 1.
- **Test:** `TestRollbackAtTheTargetSiteEndsInACutIfNothingHasMoved` and `TestMigrationIsDeclinedOnlyIfNoBatchHasMoved`.
- **Cost:** None.
