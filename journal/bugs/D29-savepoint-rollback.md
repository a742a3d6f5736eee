# ROLLBACK TO SAVEPOINT closed a long report

- **Found by:** A model tester.
- **Symptom:** A `REPEATABLE READ` transaction on a lagging read replica was closed after it rolled back to a savepoint.
- **Cause:** That command has the same tag as the end of a transaction, so the lag limit applied again.
- **Fix:** The tag keeps the snapshot if no statement of the transaction can have ended it.
- **Test:** `TestReadersOfAReadReplica`.
- **Cost:** Two more pattern matches for each statement of a reader. A request that arrives in several parts counts as one that can end it.
