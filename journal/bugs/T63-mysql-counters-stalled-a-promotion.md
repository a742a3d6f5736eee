# T63: raising the AUTO_INCREMENT counters held writes for 10 s

- **Found by:** A model tester, in the fix of [W80](W80-mysql-auto-increment-issued-again.md). With 2,000 tables whose counters had a gap, a write waited 10.8 s and 17.0 s in a handoff that exited with 0.
- **Cause:** The promotion ran one `ALTER TABLE` for each, and read all counters on one connection.
- **Fix:** Three connections each read their tables' counters, and insert one row with the last number into each table that is behind, in one transaction that is rolled back (`counterrestore.go`). That needs no flush.
- **Options that lost:** Raising them on the standbys beforehand races with the applier's `TRUNCATE`, and never catches up with tables that draw numbers all the time.
- **Test:** `TestAPromotionAltersOnlyTheTablesWhoseCounterNoInsertCanRaise`.
- **Result:** In one run of the tester's script, a write waited 1.1 s.
- **Left:** The time still grows with the number of tables. One with an `INSERT` trigger, or with a `CHECK` or partitions that refuse a row of defaults, still takes an `ALTER TABLE`.
