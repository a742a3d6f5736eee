# W79: a transaction that began with SAVEPOINT counted as idle

**Found by** a model tester. After a handoff, `ROLLBACK TO` failed and the row committed.

**Cause.** Under `autocommit = 0`, no flag, tracker or table shows a savepoint until a storage engine joins.

**Fix.** The gate reads the first tokens of such a session's statements. A procedure holds a lock until the commit, which blocks anyway. If one commits and then sets a savepoint, the session moves, and is closed at the error that shows the loss.

**Options that lost.** The memory of the transaction shows only that a session has ever had a savepoint. `Com_savepoint` does not show its end.

**Test.** `TestASavepointBeginsATransactionThatNoFlagShows`, `a lost savepoint commits nothing`.

**Cost.** Two substring searches for each request without autocommit.
