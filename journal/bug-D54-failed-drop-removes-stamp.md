# D54: a crash just after a failed DROP TABLESPACE causes a needless copy (open)

**Found by** a model tester, who attacked the fix of L10.

**How it shows.** The statement fails with "is not empty", and the primary crashes within 0.5 s. That intact replica counts as incomplete, and is copied. Nothing is lost.

**Cause.** The statement has removed the stamp, and the agent has not restored it yet.

**Why it is open.** Trusting a primary's tablespace without a stamp was rejected, since a disk from before the adoption has none either. A stamp that the statement cannot remove would make it fail.

The replay of a `DROP TABLESPACE` likewise removes the stamp of a later tablespace at the same location, on any replica that restarts before its next checkpoint. Delaying the
first stamp until then would leave each new tablespace without protection for minutes.

**Test.** Expected failures in `TestATablespaceIsLostIfItPredatesTheLastCheckpointOrWasCreatedAgain` and `TestKnownBugTheReplayOfADropRemovesTheStampOfALaterTablespaceAtItsLocation`.
