# L106: a session's time zone gave generated columns other values on the standbys

- **Found by:** A model tester. After a plain handoff, `DATE(paid_at)` in a stored column or a functional index was a day off.
- **Cause:** An applier evaluates the expressions again, in the zone of the last event that had one. A `BEGIN` has it only if the transaction's first write has used it.
- **Fix:** Before the first later statement on a table whose expressions may depend on the zone, the capture logs a `SAVEPOINT` with the zone of the waiting session (`timezone.go`). A standby of 8fd8432b applies it too.
- **Options that lost:** A finding would refuse the pools of Rails and Django. A zone in every `BEGIN` needs a query for each commit, since the tables follow that event.
- **Test:** `TestAStandbyEvaluatesExpressionsInTheTimeZoneOfTheirSession`.
- **Cost:** One query of the dictionary for each written table after a schema change, and two of the Performance Schema for each such transaction. All commits wait for those.
- **Left:** A transaction that changes its zone between such a write and its end, and one under `binlog_transaction_compression`, whose events the capture cannot see
  (`TestKnownBugATransactionChangesItsTimeZoneAfterAWrite`). The gate could refuse the first, which was not tried.
