# Redis and read replicas in the random simulation

The simulation of `internal/ownership` never set `IsRankedByMarker` or `IsReadReplica`. Two further tests now run the same faults. The existing seeds are unchanged.

| Model | Differs from that of PostgreSQL |
|---|---|
| A Redis that holds data | Stream positions have unordered timelines and are forgotten at a restart. Promises are ranks by marker. Unsaved writes cross the link. A full copy replaces any other history. |
| A read replica at each site | It restarts and is isolated on its own schedule, acknowledges through the agent's real registry, and is never rewound, so it must never be given a write that is later lost. |

Neither found a bug in the product. Both first failures came from the model:

- A read replica stayed without an upstream after an isolation. Voters learn a missed record from their peers, but it has only its watch, which the model did not resume.
- A duplicate of a `Verify` arrived 2 s late, after the same backup had been restored a second time, and installed an outdated record for good. A real restore
  needs every control node stopped, which ends such a call. The new tests model that. A `Verify` that a paused agent delays across two restores of one backup is not ruled out.

Each model has a mutant that it must catch. A read replica that votes first went unnoticed, because an isolated primary lost it too. It now stays on that side of the partition.

To pay for the new seeds, `listLocalStatuses` now allocates once instead of twice.
In three alternating runs on a loaded host, 200 existing schedules took 17.7 to 19.5 s of CPU instead of 21.0 to 25.8 s. The new tests add 350 schedules to those 2,000.
Once, 3,000 schedules of Redis and 1,200 with read replicas passed.
