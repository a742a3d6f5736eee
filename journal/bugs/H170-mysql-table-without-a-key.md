# H170: a standby took minutes for one large update of a table without a key

- **Found by:** A model tester. [Its first fix](L101-mysql-gaps-of-the-unlogged-state.md) covered only a plain `CREATE TABLE` through the gate.
- **Cause:** A standby scans such a table for each row event of 8 KiB.
- **Fix:** The capture [merges a statement's events](L103-mysql-standby-updates-wrong-row.md#the-key-is-gone), so a standby scans once for 32 MiB of rows. An earlier fix added a key.
- **Test:** `TestAStandbyScansATableWithoutAKeyOnceForAStatement`.
- **Option that lost:** Row events of 16 MiB by the server's setting. A standby then read fewer than 5 rows for each of 20,000. But a comparison of the result, at 100,000 rows, showed L103 with either size.
