# L103: a MySQL standby updated the wrong row of a table without a key

- **Found by:** The model that measured a fix of [H170](H170-mysql-table-without-a-key.md), before any release. 8fd8432b gave every table a key; the fix of [W75](W75-keys-imposed-on-temporary-tables.md) ended that.
- **Symptom:** After one `UPDATE` of the 100,000 rows of a `CREATE TABLE ... SELECT`, six rows differed on the standby, with no error and no fault. With 11,999 rows on the real programs, two were wrong after a handoff; with the fix, none.
- **Cause:** MySQL's bug 101828. A replica finds such a row by its CRC-32, and after a mismatch compares the event's row with itself. Two rows and `mysqlbinlog` show it on a stock 8.4.2. Deletions are right.
- **First fix:** If a schema change leaves a table without a key, the capture [takes its lock next](../mysql-unlogged-state.md#repairs-under-the-statements-lock), and adds an invisible `my_row_id` (`keys.go`).
  That key is only unique, so a later `ADD PRIMARY KEY` works. It does not matter how the statement has reached the server.
- **Options that lost:** 8.4 has no setting for another search. A key on the standbys alone is not in the events. Turning each update into a deletion and an insertion needs a decoder of rows, and changes what foreign keys do.
- **Test:** `TestAStandbyUpdatesTheRightRowOfATableThatWasLeftWithoutAKey`. Two tests of numberings now give their table an `AUTO_INCREMENT` column, so that it stays without a key.
- **Cost:** One more rebuild of such a table, for which its clients wait, and a comparison. That includes a `DROP PRIMARY KEY` whose `ADD` is a later statement, which 8fd8432b refused. A new `AUTO_INCREMENT` column must drop `my_row_id`.
- **Later:** A partitioned table gets a unique key that includes the columns of its partitioning. A new primary adds each key whose repair was interrupted, as by a handoff
  (`TestATableThatLosesItsAutoIncrementColumnOrHasPartitionsGetsAUniqueKey`, `TestTheNextPrimaryAddsAKeyWhoseRepairWasInterrupted`).
- **Attempt that failed:** A key with `DEFAULT (UUID_TO_BIN(UUID(), 1))` would fit beside an `AUTO_INCREMENT` column. But on 8.4.2, `INSERT ... VALUES` without a column list does not evaluate
  the default of an invisible column. Each such row got the key 0, so the second failed with error 1062.

## The key is gone

The added key caused [W97](W97-mysql-invisible-key-replaced-last-insert-id.md), [W102](W102-mysql-rails-deleted-nothing.md), L104 and T66, and some tables could not get one. So all of the above is replaced: the agent changes no table's definition.

- **Fix:** The capture decodes the row events of a table without a key, and logs its updates as one deletion and one insertion, of up to 32 MiB or 262,144 rows (`keyless.go`, `binlog/rows.go`). Deletions are merged alike, which keeps [H170](H170-mysql-table-without-a-key.md) fixed.
  Each such event is a statement of its own, without checks of foreign keys, since a row may be an orphan. A row that changes twice begins a new batch. A standby of 8fd8432b applies all that.
- **Found by a stress test of that fix:** With 24 writers under `READ COMMITTED`, the parallel applier stopped for over three minutes with error 1205. A scan locks each row, and waited for a later transaction that waited for its commit.
  Each later transaction now depends on the scanning one. The same load then ran 15,147 commits without a retry.
- **Tests:** `TestAStandbyUpdatesTheRightRowOfATableWithoutAKey` and the others in `keyless_test.go`.
- **Cost:** One `UPDATE` of 500,000 rows took 6.5 s to commit and 7.8 s more on the standby, and 3.2 s and 4.4 s with a key (one run, beside other tests on four cores). Small statements scan the table or its first index,
  as on a stock replica, and run one at a time: after 20 s of that stress, the standby needed another 13 s. See [H198](H198-mysql-keyless-replay.md). An updated row moves to the end of the standby's table.
- **Left:** A table that a foreign key refers to, since only a real update cascades (`TestKnownBugAStandbyUpdatesTheWrongRowOfAReferencedTableWithoutAKey`), and an event with a difference of `binlog_row_value_options = PARTIAL_JSON`.
  The former has a unique index with NULLs, so both colliding rows must be NULL there, or be in one event. A transaction with a tagged GTID gets no dependency.
