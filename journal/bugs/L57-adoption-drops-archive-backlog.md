# L57: an adoption counted the unarchived WAL of earlier timelines as archived

**Found by** a model tester.

**How it showed.** A stopped server was adopted while its archive was down, and then handed over. A restore had 0 of 9 rows. A second adoption after a handoff and a `detach` had the same effect.

**Cause.** Without a position from an earlier primary, the archived position began at the last fork, although older files still awaited the archiver.

**Fix.** It begins before the oldest such segment or history file of the server's history.

**Test.** `TestTheBacklogOfAnAdoptedServerDoesNotCountAsArchived`.

**Cost.** None.
