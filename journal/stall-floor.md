# The floor of the write stall

## Problem

The goals were a median of 50 ms for `make bench`, a worst stall of 250 ms with many sessions, many databases or short connections, and 3 s for the rollback
of 20 databases. The correctness fixes had lengthened the hold from 10 to 22 ms. **The 50 ms are not reached.**

The timelines come from a build that logs the entry and exit of about 40 functions in every agent. All figures are from `bench/stall` with both sites on one machine and
one disk, fsync on, 16 MB segments and 9 ms between the sites. "Four cores" means that all of it shared four cores of a busy host, which exaggerates CPU costs.

## Timeline

These are medians in ms from the start of the hold, on an idle 32-core machine at 2,500 writes/s, after the changes to the capture below.

| Event | 18, 64 sessions | 15, 64 sessions | 15, 1,000 tenant sessions | What bounds the step |
|---|---|---|---|---|
| Last transaction has ended | 3.5 | 4.1 | 12.2 | One commit |
| Drained | 9.2 | 9.8 | 23.2 | Two reads of the catalog in series |
| Sealed | 15.3 | 19.6 | 36.2 | `pg_switch_wal`, and a standby's flush |
| Confirmed | 31.0 | 45.4 | 53.7 | One round trip, two flushes in series, a replay |
| Released | 33.4 | 48.1 | 56.8 | One write to the site store |
| Accepted | 42.1 | 57.5 | 65.7 | Half a round trip, one write to the site store |
| Promotion signalled | 45.4 | 60.4 | 70.1 | Two fsyncs that record the promotion |
| Promoted | 59.2 | 79.4 | 92.0 | About 12 fsyncs, a scan of each database's directory, and a shell |
| A standby streams the new timeline | 72.3 | 94.0 | 115.5 | Four local round trips, and the fsyncs of the history file |
| First reply | 77.0 | 100.7 | 124.5 | One commit |
| The clients' stall | 84 to 97 | 94 to 155 | 219 to 255 | Half a round trip, and the backlog |

**Floor.** Four crossings of the link take 18 ms, the two stores 5, the drain 4, the seal's and the confirmation's flushes 10, PostgreSQL's promotion 13, its
standby's change of timeline 10 and the first commit 3. That is 63 ms with this protocol and stock servers. 50 ms needs both protocol changes of the last section.

## Changes

| Change | Own gain |
|---|---|
| A capture starts the survey and the catalog read together, and takes its snapshot meanwhile. It reads setting values from that snapshot, confirms an idle session by `pg_conf_load_time()` alone, and lists libraries only if `VmLib` has changed. | Median hold of 8 sessions on four cores: 13.3 to 6.2 ms. The parts were not measured apart. |
| The target closes the prepared connections of ended sessions when the list of slots arrives. A login polls for a slot every 10 ms, in place of returning to its proxy after 200 ms. A session that only closes gets no process. | 200 connections of 5 s on four cores: 259 delayed logins in four handoffs before. Stall 1,142 to 3,077 ms before, and 1,019 to 1,541 after, with the next row too. |
| Before PostgreSQL 18, the target plans only frequent statements and two others. | CPU time of a process's first request after the promotion: 2.59 to 2.19 ms. The preparation saves 18 plans of 0.4 ms for each session. |
| The preparation repeats for the sessions that have connected during it, while each round is a third smaller. | Not measured alone. A first round of 2 s had left a third of such sessions without a connection. It lengthens their preparation by about half. |
| The startup process is looked up before it exits. | The search read the title of every server process: 22 ms of one stall, and 35 ms of CPU time with 500 sessions. |
| A standby's agent records the new timeline while its request is under way. | About 1 ms and one local round trip, by the timeline; below the noise of a run. |
| An old primary is killed 1 ms later for each of its processes. | 400 sessions on four cores, one run of five handoffs each: from the first reply to the slowest, 102 to 63 ms. The stall's median went from 265 to 248 ms, which is within the noise. |
| A database opens its catalog connections before its turn in a batch, and in a rollback a host runs one hold for every 8 cores. | Together, on 32 cores: the longest wait for a turn fell from 5.0 to 1.3 s. |

The first version of the timeline's record let the WAL pass and held only the acknowledgement. A model reviewer showed that a crash in between would leave
both standbys with a stray timeline, and cost a copy. The first version of the capture read the catalog before the memory, although the memory's probe decides
whether that read needs the definition log; an existing test caught it.

## Result

cc449ca and cd29276 ran alternately on one 32-core machine with PostgreSQL 15, **once each**. The window ended 1.5 s after each command. No write failed, and the final data was right.

| Case | cc449ca | cd29276 | Goal |
|---|---|---|---|
| `make bench` with states of 1 s: median; worst of 16 | 84; 108 ms | 85; 101 ms | 50 ms, **missed** |
| The same: added checkout p99, from a small sample | +20 ms | +34 ms | +18 ms, **missed** |
| `small` with 1,000 tenant sessions, 2,500 writes/s and 2,000,000 rows | 272, 227, 263 ms | 235, 165, 197 ms | 250 ms. An instrumented run had 239, 219, 227 and **255**. |
| `batch` with 400,000 rows: cutovers | 233, 291 ms | 214, **409** ms | 250 ms |
| The same: rollbacks | 350, 308 ms | 245, **359** ms | 250 ms |
| The same: rollback of the ownership | 6.4, 7.6 s | 2.0, **3.2** s | 3 s |
| `small` with 200 connections of 5 s, instrumented | not run | 161, 139, 145, 195 ms | 250 ms |
| 1,000 sessions without tenants on PostgreSQL 18, instrumented, before the later kill | not run | 155, **377**, 241, **419** ms | 250 ms |

The hypervisor took 15 s of CPU time from the second `make bench` and 2 s from the first. So the changes undo the correctness fixes' cost there, and show no more than that.
The two long stalls on PostgreSQL 18 were both rollbacks, whose first reply came after about 120 ms; their cause is not established.

That build ran four holds at a time in cutovers too. It halved their duration, and had the longest stall, so only a rollback does that now. The cutover was not measured again.
Nothing was measured on separate hosts, or with large data.

## The caches of PostgreSQL 15

The CPU time of one process with 20 prepared statements, from `/proc/PID/schedstat`, as the median of 40 processes:

| Planned on the standby | First request after the promotion | Second | First use of another statement |
|---|---|---|---|
| All 20 | 2,586 µs | 372 | not measured |
| The frequent one | 2,187 | 357 | 743 |
| None | 2,306 | 338 | 755 |
| The process has only one statement | 1,817 | 397 | |

Discarding takes 0.4 ms and rebuilding 1.4, most of it for the system catalogs themselves. So 1,000 sessions cost 1.8 s of CPU time at once, and up to 7.6 s more as they use
their other statements. With 4 cores at 80% of their capacity, that alone exceeds the goal of 1 s, and with 8 cores at 65% the goal of 250 ms. PostgreSQL 18 or a smaller pool avoids it.

## Designs that lost

None of these was built.

| Design | Estimated gain | Why not |
|---|---|---|
| Clear the reset flag of the prepared processes in shared memory | The whole cost above | It needs a write to the server's memory without its locks, and a proof from the WAL that no catalog was updated in place. |
| Acknowledge from a peer agent's spool of WAL | 15 ms | Every election, rewind and copy would have to count a second kind of log. That is no longer a simple argument for P1, so it was not modelled. |
| Promote during `confirm` and `release` | 20 ms | A promoted server archives, and runs subscriptions and scheduled jobs, before it owns the database. Each abort would also rewind the target. |
| Answer the standbys' change of timeline from the agent, once the history file exists | 7 ms | A promotion that then fails leaves standbys that wait for a timeline without a record. |
| Send the switch record across the link before a local standby has it | 3 ms | A failover of the source would leave the other site with WAL that the owner's history lacks. |
| Compare a session's memory in place of the snapshot query | 0.5 ms of CPU time for each active session; the query takes 0.62 ms, and an empty one 0.11 | It needs four more probes of private structures, and would shorten the stall of 1,000 sessions on 8 cores by about a tenth. |
| Skip the snapshot if the catalog has had no invalidation | The same | It would trust the analysis of SQL again, where the snapshot observes the state itself. |
