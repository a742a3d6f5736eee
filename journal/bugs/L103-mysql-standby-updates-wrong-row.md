# L103: a MySQL standby updated the wrong row of a table without a key

- **Found by:** The model that measured a fix of [H170](H170-mysql-table-without-a-key.md), before any release. 8fd8432b gave every table a key; the fix of [W75](W75-keys-imposed-on-temporary-tables.md) ended that.
- **Symptom:** After one `UPDATE` of the 100,000 rows of a `CREATE TABLE ... SELECT`, six rows differed on the standby, with no error and no fault. With 11,999 rows on the real programs, two were wrong after a handoff; with the fix, none.
- **Cause:** MySQL's bug 101828. A replica finds such a row by its CRC-32, and after a mismatch compares the event's row with itself. Two rows and `mysqlbinlog` show it on a stock 8.4.2. Deletions are right.
- **Fix:** If a schema change leaves a table without a key, the capture [takes its lock next](../mysql-unlogged-state.md#repairs-under-the-statements-lock), and adds an invisible `my_row_id` (`keys.go`).
  That key is only unique, so a later `ADD PRIMARY KEY` works. It does not matter how the statement has reached the server.
- **Options that lost:** 8.4 has no setting for another search. A key on the standbys alone is not in the events. Turning each update into a deletion and an insertion needs a decoder of rows, and changes what foreign keys do.
- **Test:** `TestAStandbyUpdatesTheRightRowOfATableThatWasLeftWithoutAKey`. Two tests of numberings now give their table an `AUTO_INCREMENT` column, so that it stays without a key.
- **Cost:** One more rebuild of such a table, for which its clients wait, and a comparison. That includes a `DROP PRIMARY KEY` whose `ADD` is a later statement, which 8fd8432b refused. A new `AUTO_INCREMENT` column must drop `my_row_id`.
- **Later:** A partitioned table gets a unique key that includes the columns of its partitioning. A new primary adds each key whose repair was interrupted, as by a handoff
  (`TestATableThatLosesItsAutoIncrementColumnOrHasPartitionsGetsAUniqueKey`, `TestTheNextPrimaryAddsAKeyWhoseRepairWasInterrupted`).
- **Attempt that failed:** A key with `DEFAULT (UUID_TO_BIN(UUID(), 1))` would fit beside an `AUTO_INCREMENT` column. But on 8.4.2, `INSERT ... VALUES` without a column list does not evaluate
  the default of an invisible column. Each such row got the key 0, so the second failed with error 1062.
- **Left:** A table with an `AUTO_INCREMENT` column, or with partitions by a column that can be NULL, cannot get a unique key. A standby then reads the rows with the event's values in one of its indexes, which is wrong only if two of those collide
  (`TestKnownBugAStandbyUpdatesTheWrongRowOfATableThatCannotGetAKey`). The decoder of rows is the fix that is left to try.
