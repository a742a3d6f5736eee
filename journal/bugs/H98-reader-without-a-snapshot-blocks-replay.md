# H98: a reader that had released its snapshot blocked the replay and was not terminated

**Found by** a model tester.

**How it showed.** A `VACUUM` conflicted with a `READ COMMITTED` statement on a standby, whose transaction then stayed open. The handoff was declined for lag.

**Cause.** The fix of D61 spared every transaction without a snapshot. The replay waits for the end of each that had one when the conflict began.

**Fix.** Such a transaction is spared only if it has been idle since before the last replayed commit.

**Test.** `TestAReaderThatBlocksTheReplayIsEndedAfterItHasReleasedItsSnapshot`.

**Cost.** An unrelated transaction that has run a statement since that commit is terminated too. The commit's time is the primary's, so a clock that is ahead there can still spare a blocking reader.
