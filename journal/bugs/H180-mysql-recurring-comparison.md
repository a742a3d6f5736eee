# H180: a recurring `CREATE TABLE ... SELECT` kept a batch from rolling back

- **Found by:** A model tester, before any release. A job created and dropped a table of one row every 2 s, and each rollback was declined for `mysql_comparison`.
- **Cause:** The agent's added key requested a comparison of its table. Once that table was gone, all tables were compared, and the job's next run came first.
- **Fix:** A key that is [numbered in a known order](L104-mysql-parallel-numbering.md) needs no comparison. A pending one follows a renaming, and ends with `DROP TABLE`.
- **Test:** `TestNeitherAnAddedKeyNorADroppedTableKeepsAComparisonPending`.
