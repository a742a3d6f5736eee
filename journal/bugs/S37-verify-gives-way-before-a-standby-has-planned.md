# S37: `verify` gives way to new statistics before a standby has planned its query (open)

**Found** by CI, as a failure of `TestARunningVacuumContinuesAndStillExcludesNewStatistics` under the race detector. It repeated in 28 of 160 runs, 40 at a time. The code has not changed since 8fd8432b.

**Cause.** The guard's lock keeps a table's owner from adding an expression that the superuser's plan would evaluate. The comparison also polls every 50 ms for a session that waits, releases its locks for it,
and does not wait for the standbys then. A standby whose query is still on its way can replay the new statistics first. In all 8 traced failures, the comparison had given way within the test's
lock timeout of 10 ms. With the query held back until the replay, a standby then ran a user's function as the superuser, in 39 of 41 runs.

**Not fixed.** Keeping the guard until every standby has planned would let a silent standby delay a schema change without limit, and a timeout only narrows the window. Neither was built.

**Tests.** The old test showed the bug only by chance. It now asks for the same lock with `NOWAIT`, to which the comparison cannot give way, so it still shows that the guard has the lock once the vacuum has ended.
It no longer runs `CREATE STATISTICS` itself. `TestKnownBugStatisticsCanBeCreatedBeforeALateStandbyHasPlanned` does, as an expected failure.
That test shows only that the statistics are created; a version that also required the function's notice failed by chance. A model that did not write the change found it as strict, with three mutations of the guard.
