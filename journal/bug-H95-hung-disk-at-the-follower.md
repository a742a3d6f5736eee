# H95: a hung disk at the follower's primary blocks handoffs and rollbacks (open)

**Found by** a model tester.

**How it shows.** The file system of the host that takes the stream from the owner is frozen. A rollback exits with 5 and a handoff with 3, while `status` counts six healthy replicas. Nothing is lost.
Once that whole host is paused, the rollback completes.

**Cause.** A follower replaces its primary only if that is silent, disconnected or leaving. This one still answers queries, and only an owner's primary has a watch on its WAL flushes.

**Why it is open.** It was found too late for a tested fix, and none was tried. The agent could report a standby as disconnected once its WAL receiver has waited for the disk for 20 s.

**Test.** `TestKnownBugAFollowerKeepsAPrimaryThatAnswersAndDoesNotAdvance` is the expected failure, in the simulation.
