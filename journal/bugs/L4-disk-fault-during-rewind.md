# L4: a replica under repair counted as one that never had the data

**Found by** a model tester.

**How it showed.** While the former primary was rewound, the new primary returned on an old disk: 0 of 100 saved rows. With an empty disk, the election never ended.

**Cause.** The rewind destroyed one of the two copies at once, and its replica then promised as an empty one.

**Fix.** A rewind waits until the third replica has the new marker, or has not advanced for 10 s. The rebuild flag stores the position that the replica had.
That replica counts toward the majority, and no shorter log wins.

Waiting without a limit was rejected: two working replicas would then take no write while the third is down. So if the third is down, the former primary
is being rewound, and the new primary's disk fails too, the site stays closed and names the position that it needs.

**Test.** `TestAFormerPrimaryKeepsItsLogUntilTheNewOneHasAStandby`, `TestAnElectionDuringARewindNeedsWhatTheRewoundReplicaHeld`, `TestSavedWritesSurviveCrashesAndOneDiskFaultAtAnyMoment`.

**Cost.** If the third replica fails just after an election, the site opens 10 s later. The rewind waits 1 s more once the site is open: in one
fault test, commits stalled for 2 s during its checkpoint, directly after the failover's own stall.

**A review of the discarded position.** It could block an election without a loss in one case: the agent failed just as it began to copy a stray timeline, whose end
then counted as discarded. `TestAStrayLogDemandsNoPositionIfTheAgentFailsAsItsCopyBegins` covers the fix. In every other case that was read, the upstream's log is at least as long.
