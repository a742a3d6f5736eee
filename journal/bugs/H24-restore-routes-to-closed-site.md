# H24: A restore after `finalize` routed to the closed site

- **Found by:** A model tester.
- **Symptom:** A backup from before `finalize` brought weight 0 back, and no command could raise it.
- **Cause:** The migration state ignored the finalized records.
- **Fix:** A finalized record at the target site finalizes the state: every batch and job moves, and members that the old plan lacks get a batch.
- **Test:** `TestFinalizedRecordsFinalizeAnOlderState`.
- **Cost:** A job's epoch continues from the backup's, so it may repeat one.
