# L106: a session's time zone gave generated columns other values on the standbys

- **Found by:** A model tester. After a plain handoff, `DATE(paid_at)` in a stored column or a functional index was a day off.
- **Cause:** An applier evaluates the expressions again, in the zone of the last event that had one. A `BEGIN` has it only if the transaction's first write has used it.
- **Fix:** Before the first later statement on a table whose expressions may depend on the zone, the capture logs a `SAVEPOINT` with the zone of the waiting session (`timezone.go`). A standby of 8fd8432b applies it too.
- **Regression, found by a reviewer:** An account statement emptied the cache of tables, and blocks both reads. So any write beside a `GRANT` had all tables compared. Only a change of a table empties it now,
  and a failed read has only that transaction's tables compared (`TestAWriteBesideAnAccountStatementHasAtMostItsOwnTableCompared`).
- **Options that lost:** A finding would refuse the pools of Rails and Django. A zone in every `BEGIN` needs a query for each commit, since the tables follow that event.
- **Test:** `TestAStandbyEvaluatesExpressionsInTheTimeZoneOfTheirSession`.
- **Cost:** One query of the dictionary for each written table after a schema change, and two of the Performance Schema for each such transaction. All commits wait for those.
- **Left:** A transaction that changes its zone between such a write and its end, and one under `binlog_transaction_compression`, whose events the capture cannot see
  (`TestKnownBugATransactionChangesItsTimeZoneAfterAWrite`). The gate could refuse the first, which was not tried.

## Other variables

A model compared a stored generated column on both replicas under 17 combinations of a session variable and an expression. Each was written alone, after another write, after a `SET` inside the transaction, and by `CREATE TABLE ... SELECT`.

| Variable | Result |
|---|---|
| `block_encryption_mode` | Differed after every `INSERT`, since no event has it. The capture now reads it for a write to a table with `AES_ENCRYPT` or `AES_DECRYPT` in an expression, and requests a comparison unless it is the standbys' value (`TestAWriteUnderASessionsOwnEncryptionModeReachesTheStandbyByACopy`). |
| `sql_mode`, `lc_time_names` | Differ only if they change after the transaction's first write, whose values its `BEGIN` has. Open. |
| `collation_connection`, `default_collation_for_utf8mb4` | Equal |

An application that keeps writing such a table under its own encryption mode causes copy after copy, until the mode is under `settings`, as the agent's log says. Replaying it would restart the applier twice for each transaction.
For the open cases, the gate could send a `SAVEPOINT` after the `SET`, whose event has the new values. That was not tried.
- **Also left (L110, found by a reviewer):** Beside an account statement the zone cannot be read, so the table is only compared. After a failover before that, 6 of 622 rows were wrong.
  The gate's tracked value could supply the zone, which was not tried. It has no expected-failure test yet.
