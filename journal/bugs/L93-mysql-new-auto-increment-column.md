# L93: a new `AUTO_INCREMENT` column numbered the standbys' rows differently

- **Found by:** A model tester.
- **Symptom:** After a rolled-back insert and an `ALTER` that replaced the key, later updates overwrote other rows on each standby.
- **Cause:** The statement numbers the rows from the old column's counter, which only the primary had advanced.
- **Fix:** The gate adds the counter to the statement. For one that bypasses the gate, the capture reads the first number and logs the statement with it. The table is then compared. Numbering a table without a key is refused. [The design](../mysql-unlogged-state.md) has the options that lost.
- **Test:** `TestANewAutoIncrementColumnHasThePrimarysNumbersOnAStandby`, `TestANewKeyNumbersTheRowsAlikeOnEachReplica`.
- **Cost:** One scan of the table on each replica, for which a move of the primary waits.
