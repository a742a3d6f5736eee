# H137: an interrupted rewind became a full copy

- **Found by:** A model, once under overlapping faults, and twice in a run at full size on separate machines.
- **Symptom:** A deposed primary was being rewound when a handoff sealed its upstream. `pg_rewind` failed, and the replica was copied whole. At 2 TB that is hours with two replicas.
- **Cause:** `pg_rewind` writes while it fetches, over one connection, and cannot be repeated afterwards. The handoff waited for it, but only for 5 s. A change of the replica's own goal killed it too.
  If the source was promoted meanwhile, version 15 put the minimum recovery point on the earlier timeline, and the server did not start.
- **Fix:** `pg_rewind --dry-run` fetches the same data and writes nothing. The agent records that connection in a file without a name, and repeats the dry run, also from another upstream, until one is complete
  and its source is still on the same timeline. The real run then gets its replies from the transcript, which checks each request, and no change of the goal ends it.
- **Test:** `TestARewindThatAHandoffInterruptsNeedsNoCopy`. In a lab, the rewind also resumed after a kill of the upstream's server, an `evacuate`, a handoff with its rollback, and a pause of the follower's primary. `verify` passed each time.
- **Cost:** The replica's WAL since the fork is read twice, and the fetched data is written twice, the second time unpaced. An election waits for this replica's promise until the real run has ended.

| Option, by reading | Obstacle |
|---|---|
| Run `pg_rewind` again on the half-written directory | It has replaced the WAL from which it learns the changed blocks. Blocks from a source that later loses its unsaved tail would stay. |
| Make the handoff wait without a limit | It helps neither in a failover nor in a rollback, which must not wait. |
| Keep the old content for an undo | The tunnel does not show what `pg_rewind` truncates or removes, and a copy of the directory takes as long as a seeding. |

**Left.** The replica is still copied if its own agent restarts before it is consistent, after five failed dry runs, if a further failover moves the fork or discards WAL that the transcript depends on,
and if the upstream is at the other site. Without twice the transcript's size free on its disk, it rewinds directly, as before.

Resuming after the agent's restart was considered again, and not built. The pending rewind would have to be stored in the rebuild flag, and withdrawn before the real run's first write.
A mistake there rewinds a half-written directory, whereas today's copy only costs time.
`TestKnownBugARewindWhoseAgentRestartsBecomesACopy` shows it.
