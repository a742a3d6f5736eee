# Sequence values were issued twice

- **Found by:** A model tester.
- **Symptom:** A failover issued values again that committed transactions had drawn.
- **Cause:** The barrier waited for the log only if it recognized `nextval` in the SQL.
- **Fix:** It looks for sequence records in the unsaved WAL, and reads no SQL; see [sequence-values.md](../sequence-values.md).
- **Test:** `TestCommitWaitsForTheSequenceRecordsOfOpenAndAbortedTransactions`.
- **Cost:** Replies that end a transaction wait while a sequence record is unsaved.
