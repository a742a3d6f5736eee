# L104: each MySQL replica numbered a large table in its own order

- **Found by:** A model tester, in the fix of [L103](L103-mysql-standby-updates-wrong-row.md). After `CREATE TABLE ... SELECT` of 100,000 rows, nearly every row had another `my_row_id` on each server.
  All standbys were copied, and a failover before that lost rows.
- **Cause:** An in-place rebuild reads a table of several pages with several threads, which draw from one counter. On a stock 8.4.2, 53,447 to 59,831 of 60,000 rows were out of order, with a primary key too.
  So [L93](L93-mysql-new-auto-increment-column.md) had been fixed only for the one-page tables of its tests. With `ALGORITHM = COPY`, none was.
- **Fix:** The gate and the agent's own statement ask for that algorithm. A statement that has bypassed the gate without it has its [rows rewritten](L101-mysql-gaps-of-the-unlogged-state.md),
  and so has a table that gets `my_row_id` after a time without any key.
- **Mistake:** The first version queued that rewrite after the capture had let the statement commit, to read its first number. A warning in CI's log showed it. One lock now serves both.
- **Option that lost:** `innodb_parallel_read_threads = 1` slows every `COUNT(*)` and index build, and a session can override it.
- **Test:** `TestEachReplicaNumbersTheRowsOfALargeTableAlike`, `TestATableThatLosesItsAutoIncrementColumnOrHasPartitionsGetsAUniqueKey`.
- **Cost:** Such an `ALTER TABLE` uses one thread, and reports its rows as affected. It blocked writes before too. A reviewer found that it now fails on zero dates in strict mode, and if it also renames a foreign key's column. L101 now also covers tables with a key.
  That stays. Leaving such a table to the rewrite needs a scan for zero dates on the gate's event loop, and helps only up to 64 MiB. The server has no way to change `sql_mode` or its thread count for one `ALTER TABLE`.
