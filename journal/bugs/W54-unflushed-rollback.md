# W54: a handoff committed a rolled-back transaction on an unlogged table

- **Found by:** A model tester.
- **Symptom:** With `archive_mode = always`, the new owner had the rows of a transaction that was rolled back just before the hold, and lacked those that it had deleted.
- **Cause:** Only the seal's segment switch flushed the abort record, and that setting omits the switch. The target had the pages but no record of the transaction's ID, and issued it again.
- **Fix:** The source commits a marker after it has locked the relations and read their last pages. That also covers a switch that fails.
- **Test:** `TestTheFinalTransferOfAnUnloggedTableFlushesARollback`.
- **Cost:** One local commit during the hold, in a handoff with unlogged relations.
