# Growth over repeated cutovers

All runs of `bench/soak` shared their host with other work. The tolerances were set before the first run and have not changed.

| Run | Result |
|---|---|
| 360 handoffs in 4 minutes | WAL reached 1,152 MiB on a replica with `wal_keep_size` 64 MB. Each promotion copied the same, barely filled segment, and PostgreSQL removes segments only by position. Forking each timeline at a segment boundary, which was done for the stall, ended that. History files were made to count only beyond one for each handoff. |
| 1,244 handoffs in 54 minutes | WAL stayed near 160 MiB and the control nodes were flat. The host's load average rose to 500 on 32 cores: primaries missed their pings, a rollback did not complete, and clients saw 141 errors. Primaries had also moved between agents, and aborted handoffs had burned epochs, so the comparison by process failed. |
| A repeat under the same overload | A cutover did not complete in the second cycle |
| 372 handoffs, with CPU priority | No client error. WAL levelled off at 464 MiB, mostly recycled segments, so the benchmark now also lowers `max_wal_size`. One proxy went from 150 to 164 file descriptors. |
| The same with that setting | WAL stayed near 200 MiB. Another proxy went from 143 to 155 descriptors, against a tolerance of 10. |

A control node's directory had reached 473 MB in 13 minutes, because each step rewrote the whole state and etcd kept five 64 MB log files. With the state in parts
and one log file kept, it stayed at 138 MiB in every run.

## An hour on a machine of its own

It made 1,308 handoffs without a client error, and failed seven comparisons. The comparison by process cannot tell a leak from two other causes: the services'
database pools grow from 2 toward 32 connections with each longer stall, and a primary that changes hosts takes its sessions along.

A second run therefore killed the services and waited 50 s before each sample. Totals of 4 proxies and 6 agents:

| Handoffs | Proxies' goroutines, loaded; stopped | Their descriptors | Agents' goroutines | Their descriptors |
|---|---|---|---|---|
| 24 | 745; 440 | 637; 254 | 1,482; 1,177 | 1,000; 755 |
| 312 | 836; 528 | 697; 301 | 1,526; 1,278 | 1,014; 816 |
| 600 | 898; 537 | 730; 301 | 1,608; 1,268 | 1,076; 812 |

After the first step, the counts rise only while clients are connected. This does not exclude a leak that ends with its session.

## The seven comparisons

| Growth | Cause | Change of the benchmark |
|---|---|---|
| Goroutines and descriptors of proxies and of one agent; one server's backends | In goroutine profiles, the increase was sessions and their gate connections. With fixed pools, the backends stayed at 331 or 332 for 39 minutes, where they had gone from 305 to 341 in 6. | Pools have a fixed size, and sessions stay open, so a leak within one still shows. A site's agents are summed, with the tolerance that one had. |
| Heap and resident memory of one control node | Heap profiles showed 5 to 7 MB of JSON buffers only on the two nodes that served a backup in each cycle. A backup grows with the audit log. | Two backups in a run |

The next run failed in two more ways. After a stall of the host, one control node lost 22 goroutines and its neighbor gained 26, so control nodes are now summed too. A replica's WAL was a
sawtooth from 160 to 352 MiB, whose median moved by two segments, so its peak is now compared. No tolerance was changed.

## What was real

- Heap profiles at one sample in 16 KiB found a leak far below the tolerance, of 0.5 MB in 300 handoffs over six agents: a list of libraries for every postmaster that had ever run. Only the latest is kept now.
- With a handoff every 8 s, no checkpoint of the two busiest databases completed for 15 minutes, and their WAL grew to 1.8 GiB. The comparison of peaks reported it.

Both runs on the shared host ended at a seal that timed out. Both local standbys' agents then noticed the end of their streams in the same millisecond, 1.3 and 3.2 s late,
which suggests a stall of their common file system. Later runs therefore kept the lab on tmpfs.

## The WAL of consecutive handoffs

It still grew after the faster data path and the retention slot. With `-pause 1s`, three of four databases gained at least 32 MiB in each of 18 cycles, on every replica, and the busiest reached 1,136 MiB.
The checkpoint after a promotion is spread: it writes 10 buffers a second, and the next handoff kills it. Without a checkpoint record, no standby can make a restartpoint either.

| Option | Outcome |
|---|---|
| Hurry the checkpoint after every promotion | Rejected on paper. It competes with the backlog of the stall, and a large database can still change sites faster. |
| Remove segments by hand | Impossible. Crash recovery needs all since the last checkpoint. |
| Count bytes since the last checkpoint | Rejected on paper. A busy database is always beyond any fixed size, so its first cutover would wait. |
| A cutover completes a checkpoint that is four promotions old | Chosen. The count comes from `pg_control` and the history file, so it needs no state, and survives restarts. |

Cutovers and rollbacks alternate, so a rollback need not wait: the cutover before it has covered both the server that it killed and the one that it promoted. The target needs its own check,
since the rollback kills its restartpoint too. The wait precedes the hold. It finishes the running checkpoint if it can, which logs no further page image. A failure or a timeout declines nothing,
so a target of cc449ca, which lacks the call, moves as before.

| `bench/soak` on tmpfs | Before, `-pause 1s`, cycle 18 | After, `-pause 2s` with faults, cycles 4 to 29 |
|---|---|---|
| `pg_wal` of the three quiet databases | 160 to 640 MiB, most of them growing | 96 to 192 MiB |
| Of the busiest | 1,120 to 1,136 MiB, growing | 160 to 640 MiB, of which up to 528 are [preallocated](background-work.md#spare-segments) |

Every cutover pays one round trip before its hold. The third cutover of a database within one checkpoint pays for writing its dirty buffers at both sites, and the rest of its batch may move without it meanwhile.
That was not timed on a large database. Without the change, `TestConsecutiveHandoffsLetCheckpointsComplete` finds seven promotions to replay.

## Faults

Every third cycle has one fault, at a random moment of the migration or the rollback: a killed primary, agent, proxy or control leader, or a cut link, for 5 s. Errors and answers slower than 5 s are violations,
unless they overlap the time from a fault until 5 s after all replicas are healthy. A restart hides a leak, so ridge's agents and control nodes and north's proxies are never killed.
A leak that only the home site's leader has would be hidden, and needs `-fault-interval 0`.

A trial of 8 minutes, with a fault in every second cycle and `-pause 2s`, had no violation, and failed four comparisons. These changed before the long run, and no tolerance did:

| Comparison | Why it was wrong | Now |
|---|---|---|
| Heap and resident memory of one agent or control node | An agent's heap is 17 MiB larger with the primaries, which faults move | The site's sum, with the tolerance of one process |
| History files beyond two for each cycle | A failover adds one | The surplus of the cycles without a fault, accumulated |
| Peak of `pg_wal` | Spare segments follow an estimate of the request rate, which reached its cap of 512 MiB after one backlog | Written segments by their median, and by a limit of 272 MiB in every sample; preallocated ones by their limit; other files by their median |
| Backends, goroutines and descriptors | The sample fell before or after the preparation of sessions, 5 s after a promotion | The default pause is 7 s, not 10, and a pause under 5 s is unsuitable |

The heap goal of ridge's agents jumped between 30 and 70 MiB. On a file system without `FALLOC_FL_ZERO_RANGE` (tmpfs, ZFS, NFS), each handoff allocated a segment of zeros. It now writes from one static megabyte.

## An hour with faults

One run of dc65aba0 with the defaults, on 5 cores of a shared host, with the lab on tmpfs. **It failed three comparisons.** It made 173 cycles and 2,076 handoffs under 57 faults. The checker found no violation in
287,850 operations with 188,245 acknowledged writes. Three commands failed under a fault, and succeeded when repeated. All replicas were healthy at most 8.4 s after a fault began.

| Fault | Operations | Errors | Slowest answer, s | Last error after the fault, s |
|---|---|---|---|---|
| None | 240,622 | 0 | 0.45 | |
| Primary | 9,758 | 82 | 0.47 | 1.07 |
| Agent | 10,931 | 64 | 2.26 | 0.77 |
| Control leader | 9,043 | 0 | 0.19 | |
| The load's own proxy, down for 5 s | 8,396 | 2,081 | 0.61 | 5.25 |
| Link, cut for 5 s | 9,100 | 575 | 5.24 | 4.99 |

| Failed comparison | Cause | Change |
|---|---|---|
| Other files in `pg_wal` of one replica, 0.7 to 129.5 MiB | Real. Spare segments that no fork used stayed for 43 cycles. The likely cause is a fork that precedes the end of their allocation, since later forks stop at the first missing index. | An agent removes them after 5 minutes. A restart of the agent meanwhile still leaves them. |
| Written WAL of one replica, 96 to 128 MiB | The median was the wrong choice, as it had been before: the values cycled through 96, 128 and 160. The means were 114 and 124, and the peak of any replica 240. | The mean, with the same tolerance, chosen after this run. It would have passed for all 24 replicas, with +12 MiB at worst and +4 on average. |
| Audit log, 2.8 to 6.9 MiB | The benchmark had misnamed the quantity, and so did not apply its limit of 17.6 MiB | The name |

The check of preallocated WAL is weaker than the peak that it replaced, since it has only a limit, of 656 MiB. Its peak was 528 MiB. The largest change of its median was from 224 to 448 MiB, on the busiest database,
where it jumps with the estimated request rate and then falls by 32 MiB a cycle. The largest increases that passed were 7 goroutines and 4 descriptors of a site's agents, and 11.6 of 282 MiB of north's control nodes.

History files grow with the square of the number of epochs, since each lists its ancestors: 2 MiB at about 350.

No hour has been run since these changes. A run of 11 minutes had 408 handoffs, 11 faults and no violation, and passed those three comparisons. It failed three others, all of ridge's control nodes: 183 to 194 descriptors,
513 to 538 goroutines, and a heap goal of 90 to 102 MiB. The cause was not examined. In the hour, with 57 samples to a third in place of 11, those rose by at most 3, 6 and 4.

A run of bf67703f on four cores that lost 30 to 45% of their time to the hypervisor ended after 74 cycles, 890 handoffs and 25 faults, at a cutover that aborted. It had no wrong answer in 146,145 acknowledged writes,
but 1,114 errors and 2,664 slow answers away from a fault, and it failed three comparisons: one replica's history files, and a descriptor and a goroutine count of two proxies. It says little about growth, and was not examined.
