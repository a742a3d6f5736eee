# L106: a session's time zone gave generated columns other values on the standbys

- **Found by:** A model tester. After a plain handoff, `DATE(paid_at)` in a stored column or a functional index was a day off.
- **Cause:** An applier evaluates the expressions again, in the zone of the last event that had one. A `BEGIN` has it only if the transaction's first write has used it.
- **Fix:** Before the first later statement on a table whose expressions may depend on the zone, the capture logs a `SAVEPOINT` with the zone of the waiting session (`timezone.go`). A standby of 8fd8432b applies it too.
- **Regression, found by a reviewer:** An account statement emptied the cache of tables, and blocks both reads. So any write beside a `GRANT` had all tables compared. Only a change of a table empties it now,
  and a failed read has only that transaction's tables compared (`TestAWriteBesideAnAccountStatementHasAtMostItsOwnTableCompared`).
- **Options that lost:** A finding would refuse the pools of Rails and Django. A zone in every `BEGIN` needs a query for each commit, since the tables follow that event.
- **Test:** `TestAStandbyEvaluatesExpressionsInTheTimeZoneOfTheirSession`.
- **Cost:** One query of the dictionary for each written table after a schema change, and two of the Performance Schema for each such transaction. All commits wait for those.

## A change inside a transaction

- **Fix:** After a request has changed `time_zone`, `sql_mode` or `lc_time_names` in a transaction, the gate sends a hidden `SAVEPOINT` before the next statement (`session/markers.go`). Its event has the last two, and its name has the zones before and after it.
  The capture looks ahead to the first such event for the zone of the earlier writes. It also expands a compressed transaction, and adds the zone to the statement of `CREATE TABLE ... SELECT`.
- **Options that lost:** A refusal would close the sessions of applications that set `sql_mode` in a transaction, whatever their tables are. The gate cannot keep the first zone by itself, since it cannot tell which writes were logged.
- **Tests:** `TestAStandbyFollowsTheVariablesThatATransactionChangesAfterAWrite`, and `a marker does not show in any reply`, which compares each reply with a direct session's.
- **Cost:** One round trip to the server after such a `SET`. A transaction on a table that depends on the zone is read twice. The agent's log has compressed transactions at their full size.
- **Left:** The gate cannot act inside a request with several statements, a stored program or a `SET_VAR` hint, or for a direct client (`TestKnownBugOneRequestChangesItsTimeZoneAfterAWrite`). The binary log shows no assignment.

## Other variables

A model compared a stored generated column on both replicas under 17 combinations of a session variable and an expression. Each was written alone, after another write, after a `SET` inside the transaction, and by `CREATE TABLE ... SELECT`.

| Variable | Result |
|---|---|
| `block_encryption_mode` | Differed after every `INSERT`, since no event has it. The capture now reads it for a write to a table with `AES_ENCRYPT` or `AES_DECRYPT` in an expression, and requests a comparison unless it is the standbys' value (`TestAWriteUnderASessionsOwnEncryptionModeReachesTheStandbyByACopy`). |
| `sql_mode`, `lc_time_names` | Differ only if they change after the transaction's first write, whose values its `BEGIN` has. See above. `DAYNAME` and `NO_UNSIGNED_SUBTRACTION` are fixed when the table is opened, as in [L100](L100-session-precision-in-generated-columns.md). |
| `collation_connection`, `default_collation_for_utf8mb4` | Equal |

An application that keeps writing such a table under its own encryption mode causes copy after copy, until the mode is under `settings`, as the agent's log says. Replaying it would restart the applier twice for each transaction.
