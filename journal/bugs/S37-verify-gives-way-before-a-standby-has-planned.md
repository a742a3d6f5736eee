# S37: `verify` gave way to a schema change before a standby had planned its query

- **Found by:** CI, as a failure of `TestARunningVacuumContinuesAndStillExcludesNewStatistics` under the race detector, in 28 of 160 runs. The code was that of 8fd8432b.
- **Symptom:** A standby whose query arrived late ran a user's function as the superuser: through new statistics, through a view that had taken the table's name, or through a function that had taken the name of `bt_index_check`.
- **Cause:** The guard's locks on the primary exclude those changes. The comparison releases them for any session that waits, without waiting for the standbys. The change could then overtake the query.
- **Fix:** The WAL now orders the two. A standby's reader takes a shared lock on the view `pg_config` before it gets such a query. Before an early release, the primary takes an exclusive one, which PostgreSQL logs.
  The standby replays nothing behind that record until the reader's scan or session has ended, after which the query cannot run. If another session holds the view's lock for 0.9 s, the guard stays until the standbys have answered.
  A failed query no longer counts as planned.
- **Test:** `TestALateQueryOfAStandbySeesNoSchemaChangeToWhichTheComparisonGaveWay` and `TestWithoutAReplayFenceTheGuardOutlastsALateQuery`, on PostgreSQL 15 and 18. Without the exclusive lock, all three functions ran as the superuser.
- **Cost:** One more round trip for each scan that needs a plan or `amcheck`. After an early release, a standby's replay waits for the cancellation of its query, as it already did for `ALTER TABLE`.

| Option, by reading | Obstacle |
|---|---|
| `SET ROLE` or `SET SESSION AUTHORIZATION` to the table's owner | A function can reset both. Only a `SECURITY DEFINER` function forbids that, and a standby cannot create one. |
| A login as the owner | Owners are often `NOLOGIN`, and forced row security would hide rows. A role of the agent's own would have to read every table, and so have more rights than any owner. |
| Checking the catalog on the standby, in the query's message | The planner accepts invalidations after the check. |
| A timeout on the standby | It narrows the window, and delays each schema change by its length. |

**Limit.** A primary that crashes, or whose agent is killed, writes no such record. The agents then close the standby's connection. So the query would have to be in the socket of a server process that stays suspended through the whole failover or restart. That was not tried.

The old test of the vacuum asks for the lock with `NOWAIT`, to which the comparison cannot give way. A model that did not write that change found it as strict, with three mutations of the guard.
