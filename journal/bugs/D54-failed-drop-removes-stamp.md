# D54: a crash just after a failed DROP TABLESPACE causes a needless copy

**Found by** a model tester, who attacked the fix of L10.

**How it shows.** The statement fails with "is not empty", and the primary crashes within 0.5 s. That intact replica counts as incomplete, and is copied. Nothing is lost.

**Cause.** The statement has removed the stamp, and the agent has not restored it yet.

**Rejected.** Trusting a primary's tablespace without a stamp was rejected, since a disk from before the adoption has none either. A stamp that the statement cannot remove would make it fail.

The replay of a `DROP TABLESPACE` likewise removes the stamp of a later tablespace at the same location, on any replica that restarts before its next checkpoint. Delaying the
first stamp until then would leave each new tablespace without protection for minutes.

**Fix.** Two rules, one for each state of the tablespace:

- With files, a `DROP TABLESPACE` cannot remove its directory. The agent repeats the stamp in an extended attribute of that directory, which counts while the stamp is absent. An old disk has an old attribute, and a directory that the replay has
  created has none. The stamp stays, because `tar` and `cp -r` omit attributes.
- Without files there is nothing to lose, since the replay creates every later one. The agent then expects no stamp.

A stamp beside the directory was rejected: it would outlive the tablespace, and make the drop of one in place fail.

**Test.** `TestATablespaceIsLostIfItPredatesTheLastCheckpointOrWasCreatedAgain`, `TestTheReplayOfADropLeavesALaterTablespaceAtItsLocationIntact`.

**Cost.** Two more directory reads for each tablespace, twice a second. On a file system without user attributes, a tablespace with files can still cause the needless copy.
