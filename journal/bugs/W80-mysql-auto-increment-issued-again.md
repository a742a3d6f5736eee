# W80: numbers of committed transactions were issued again

- **Found by:** A model tester.
- **Symptom:** Numbers that were drawn by an insert and a rollback to a savepoint began at 1 again after a handoff.
- **Cause:** Only row events advanced a standby's counters.
- **Fix:** The counters are properties of the log. They are read every second, at a seal, and before the commit of a transaction that has rolled back to a savepoint. A promotion raises its own. The first version took the tables from that transaction's locks, which the rollback releases.
- **Test:** `TestANewPrimaryHasTheUnloggedStateOfTheLastOne`.
- **Cost:** Time in the promotion for each counter that is behind ([T63](T63-mysql-counters-stalled-a-promotion.md)). For 10 minutes after a rollback to a savepoint, one more query for each group of commits.
