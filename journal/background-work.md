# Background work

## The problem

At d60c6e8, a database with 2 GB of rows on disks limited to 125 MiB/s stalled for 0.6 to 8.9 s in a handoff, while the gate held writes
for 0.2 s. A `CHECKPOINT` by hand gave the same stall: it queues every dirty buffer at once, and each commit's flush waits behind them.
Merely removing it gave 19 and 31 s. The suspect was the warm-up, whose scans went on after the promotion, where each writes a page image.

## The checkpoint

Since the seal suspends the server, the checkpoint only shortened the old primary's crash recovery, and the rare seal by a shutdown.

| Option | Outcome |
|---|---|
| A paced checkpoint in every handoff | Rejected on paper. 1.2 GB at 40 MB/s takes 30 s, so it cannot be part of a rollback, it splits a batch, and it causes a second round of page images. |
| None in a handoff | Chosen. A rollback needs two replicas of the old site, and a [running standby takes the stream](placement.md). |

The price is a longer recovery of the old primary, during which its site has two replicas. While a handoff is expected, a primary
with over 256 MB to replay therefore finishes its running checkpoint early. That writes no additional page. A seal whose log keeps growing
can no longer afford a shutdown, so it terminates the writers, as the shutdown did.

Copies, rewinds, `evacuate`, `detach` and unlogged sequences still need a checkpoint.

| Pacing | Outcome |
|---|---|
| Reload `checkpoint_completion_target` every 200 ms | Rejected on paper. It rewrites the user's `postgresql.auto.conf`, outlives a crashed agent, and loses to a command-line setting. |
| `SIGSTOP` the checkpointer in turns | Rejected on paper. It can hold a buffer's lock, and would stay stopped if the agent died. |
| One `SIGUSR1` for each buffer | Chosen. A spread checkpoint sleeps on its latch after each buffer. In the package's test, on 15 and 18, two checkpoints of 70 MB take seconds in place of 15 minutes each. An abort or a dead agent leaves the server's own pace. |

Only `pg_backup_start` requests a spread checkpoint, and it switches the segment. The agent waits up to 5 s for the segment's end first.

## The budget

| Signal | Outcome |
|---|---|
| Latency of requests at the gates | Rejected on paper. It mixes in slow statements and lock waits, and a standby's host has no requests although commits wait for it. |
| A flush of one block in `pg_wal`, timed from its intended start | Chosen. It runs only while there is work. |

The level halves at a slow flush, regains 70% of its last value fast, and then doubles in 5 s. On simulated disks of 20, 125 and 400 MiB/s,
work gets over half of the disk and no flush takes 100 ms. The floor of 8 MiB/s lets a repair finish on a host that is slow for another reason.

The level sees a wait for a processor only as a late wakeup, so it reacts to saturated processors later than to a saturated disk.
`verify` paces all replicas by the budget of the primary's host, and each `amcheck` of an index pays for its reads in advance, since it cannot be divided. The
single-user recovery before a rewind runs unpaced.

## Warming

A standby cannot list its own buffers without the extension, since it cannot create the function. So the primary remembers, for each server
process at the target, one bit for each block that it has sent. It sends 32 MB a call, so an abort ends the work and a retry continues it.
Each scan also checks `pg_is_in_recovery()`. Reads are synchronous, where `posix_fadvise` queued all of them at once.

## Results

[The figures](earlier-measurements.md#write-stall) are of d5dc04c on an earlier base, with [session mirroring](session-mirroring.md) and
[placement](placement.md). No run isolated the checkpoint's removal, the budget or the warm-up, so their separate gains are unknown. The phases show
where the time went:

| Large database, limited disks | d60c6e8 | New |
|---|---|---|
| Stall of each handoff, ms | 9,739, 1,000, 13,959 (declined); later 2,207, 13,226 | 507, 538, 314, 451, 582, 398, 404, 337, 410, 365, 227, 216, 721, 465, 222, 760, 808, 530 |
| Median preparation | 20 s | 3.2 s |

## Spare segments

PostgreSQL fills each new segment with zeros while all commits wait, which takes 128 ms on this disk. The page images after a promotion need one every
second or two. Creating them under their final names was rejected on paper, since PostgreSQL could rename a recycled file over one that a backend has opened.
Pacing the zeros would take 5 s for 10 segments. `fallocate` writes nothing, and costs 0.4 ms in each flush while those files last.

| 8 handoffs each, 4 cores | Stall, ms | Slowest write from 2 s after the hold, ms |
|---|---|---|
| One segment of zeros | 322, 318, 579, 254, 396, 273, 277, 535 | 92 to 151, median 122 |
| Allocated segments for 10 s | 519, 487, 485, 398, 289, 409, 289, 284 | 43 to 135, median 80 |

The stall itself did not improve, because it is bound by the processors. Of 1,600 ms of CPU time after a promotion, the sessions' processes took 700, the agent 210,
the exit of the startup process 205 and the checkpointer 85. That exit now runs at a lower priority. Its gain was not measured by itself.

## Open results of the first runs

With 1,000 branches, 1,000 sessions at 5,000 writes/s queued for row locks and stayed there: 665 backends waited for locks, and
`XidInMVCCSnapshot` took 21% of the host. The large shapes therefore have 20,000. The backlog of `peak` still did not drain after one rollback,
with the new primary's host 75% busy, while d60c6e8 got through its only one in 3.1 s. One sample each cannot tell a regression from chance.

Twice, the final check's new connection ended with an unexpected EOF just after 1,000 sessions had closed. A `Bind` of 9 MB alone did not cause that, nor did two short runs with 1,000 sessions on a small database.
[A timeout of the reply barrier](session-backlog.md#the-closed-connection) explains it.

The default shape took 230, 114, 204, 347, 131, 118, 113 and 214 ms, against 140, 113, 151, 118, 140, 113, 165 and 128 at d60c6e8. That `Bind` test
overlapped the fourth handoff. The other slow ones are unexplained, and the phases that hold writes add up to 112 ms against 98. It needs repeating.
