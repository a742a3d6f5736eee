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
