# H163: a stalled copy let one schema change stop all writes to its table

- **Found by:** A model tester.
- **Symptom:** With the link cut during a copy, `ALTER TABLE ... FORCE` held the table's writes for 57 s.
- **Cause:** The statement waits, with its exclusive lock, until the clone has sent its current part of that table. The agent read the donor only as fast as the link took the data.
- **Fix:** While a table has an exclusive lock, the agent reads up to 160 MiB ahead. If that is full and nothing has been sent for 2 s, it ends the copy. Ending every copy at a schema change lost: a copy that takes days would never complete.
- **Test:** `TestADonorIsReadAheadOnlyDuringAnExclusiveLockAndABlockedCopyEnds`.
- **Cost:** That memory, and ten queries a second during a copy.
