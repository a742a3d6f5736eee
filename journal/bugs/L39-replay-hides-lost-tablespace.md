# L39: the replay hid a lost tablespace

**Found by** a model tester.

**How it showed.** After a site restart, a standby with an empty tablespace location was healthy with 108 of 100,000 rows.

**Cause.** While its upstream was unreachable it started unchecked, and the replay created the directory that the fix of L10 looks for.

**Fix.** Such a replica stays stopped until it has been compared with an upstream. A directory that the replay of a running standby creates again
lacks the stamp of L10, so it stays lost.

**Test.** `TestAReplicaWithoutATablespaceDoesNotReplayBeforeItHasAnUpstream`; `TestATablespaceIsLostIfItPredatesTheLastCheckpointOrWasCreatedAgain`.

**Cost.** None.
