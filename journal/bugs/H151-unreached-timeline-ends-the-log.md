# H151: an interrupted timeline switch made an intact standby count as lost

**Found by** a model tester. With one lost disk, the database then stayed closed.

**Cause.** The agent prepares a new timeline's first segment with a prefix of its parent's. If the standby never reaches that timeline, its history file is removed. The search for the log's end then took that prefix,
which it read from the checkpoint on, for the newest WAL.

**Fix.** That search no longer reads from the checkpoint in a file whose timeline is later than the checkpoint's and has no history. Removing the file with its history would not have mended the disks that already have one.

**Test.** `TestThePreparedSegmentOfAnUnreachedTimelineDoesNotEndTheLog`.

**Cost.** None.
