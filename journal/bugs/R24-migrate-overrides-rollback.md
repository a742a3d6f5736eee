# R24: `migrate` overrode an operator's rollback

- **Found by:** A model tester.
- **Symptom:** A batch was rolled back while `migrate` waited for its copies, and `migrate` then took it to 100. After the rollback of an earlier batch, it moved the rest and exited with 0.
- **Cause:** The wait runs only in the client, so a rollback had nothing to preempt, and it did not check its own batch. `checkEarlierBatches` saw only automatic rollbacks.
- **Fix:** `migrate` exits with 4 if the next batch's weight has fallen since the command began, or an earlier batch is below 100 after an advance.
  A second tester got past that with the rollback of a later batch, and with an abort that another command followed. `migrationMonitor` now compares every status with the previous one.
  A rollback of a batch at weight 0 changes nothing, and does not end the wait.
- **Test:** `TestMigrateCommandStopsAtARollbackAnAbortOrANewPlan`, `TestMigrationMonitorKeepsAnAbortOrARollbackThatALaterCommandHides`, `TestMigrationDoesNotAdvanceABatchThatWasRolledBackMeanwhile` and `TestMigrationStopsAfterAnOperatorsRollbackOfAnEarlierBatch`.
- **Cost:** None.
