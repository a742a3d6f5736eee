# L101, H166, H169, H170, H171, T51, T52: regressions of the unlogged state

- **Found by:** A model tester of [that change](../mysql-unlogged-state.md), before any release.

| Bug | Symptom and cause | Fix |
|---|---|---|
| L101 | Only the first statement of a request was checked for a numbering without a key, and a failover lost a row. | Each is checked, in the schema of any `USE`. |
| H166 | The capture's read of a session's variables waited 2 s for an account statement that waited for the capture. The timeout closed its connection, and a login needs the same lock. | The read uses another pool, and is abandoned once it waits for that lock. A comparison follows. |
| H169 | `SET default_storage_engine = MyISAM` allowed a table that InnoDB refuses, which stopped the standbys. | The gate refuses that assignment. A stored program can still create such a table. |
| H170 | Without its invisible key, a new table took a standby minutes for one large `UPDATE`. | The gate adds `my_row_id` to a permanent `CREATE TABLE` with a column list (`TestANewKeyNumbersTheRowsAlikeOnEachReplica`). |
| H171 | An applier has its own `restrict_fk_on_non_standard_key`, so every schema change restarted it twice. | That variable is not logged (`TestASchemaChangeWithDefaultVariablesNeedsNoRestartOfTheApplier`). |
| T51 | `SET sql_log_bin = 1` at each login kept a comparison pending. | The gate sends `DO 0` for a request with only that assignment. |
| T52 | A procedure of 1.4 MB exceeded the time limit of a regular expression, and failed each seal. | `LOCATE`. |

- **Tests:** `TestTheGateJudgesEachStatementOfARequestAndNoHarmlessOneBlocksAMove`, `TestTheCaptureDoesNotWaitForAnAccountStatementThatWaitsForIt`.

## L101: a numbering that bypasses the gate

After two overlapping inserts, a direct or dynamic `ADD id serial` gave `1a,2b` on the primary and `1b,2a` after an immediate failover.
The capture now [takes the table's lock next](../mysql-unlogged-state.md#repairs-under-the-statements-lock), and deletes and inserts all rows in one logged transaction. A failover before that leaves numbers that nobody has read.
The test is `TestRowsWithoutAKeyKeepTheirNumbersAtAnImmediateFailover`. If the new column is no unique key by itself, a standby that differs fails at the deletion, and is copied.

| Option that lost | Why |
|---|---|
| Sort the rows by all columns first | The primary has already numbered them when the capture sees the statement. |
| Hold the replies until the comparison ends | The barrier is shared, so every session would wait for a scan or a copy. |

**Open:** a table with an insert or delete trigger, which no session can disable; one of over 64 MiB, whose transaction would hold all commits; and a session under `LOCK TABLES`.
Since [L104](L104-mysql-parallel-numbering.md) that includes a table with a key, unless the statement has `ALGORITHM = COPY`. The numbers exist only on the primary, and only row events can carry them:
triggers would fire for those, and several transactions would leave a mixture after a failover. Those tables are only compared (`TestKnownBugAFailoverBeforeTheComparisonRenumbersRowsWithATrigger`).

The rest of [H169](H169-mysql-table-that-innodb-refuses.md) and [H170](H170-mysql-table-without-a-key.md) has its own entries.
