# A resumable copy, and its verification

## Problem

45 TB take days. `pg_basebackup` starts again after any interruption, cannot be paused, and has no shared budget.

## Consistency without a backup session

| Option | Result |
|---|---|
| `pg_backup_start` and `pg_backup_stop` | The backup ends with its session, and recovery waits for an end record that names its start. It cannot outlive the source's agent or a failover. |
| A new backup for each attempt, sending pages with a newer LSN | Reads the whole database again each time, and needs WAL only from the last attempt. The visibility map and cloned databases need special cases. Not built. |
| The first attempt's control file, all WAL since, and a minimum recovery point | Chosen. It is the state of a crashed standby, and what `pg_rewind` leaves. It needs only `full_page_writes`, which the agent enforces, and any replica can continue it. It costs a write to three fields of `pg_control`, at offsets that 15 and 18 share. |

WAL is read from the source's files and not by `pg_receivewal`, which cannot be given a start position without a slot. A
slot would not survive a failover on 15.

Progress is one cursor in a sorted walk, so its size is constant. It lies inside the data directory: beside it, it would
survive a wipe and describe files that are gone. A follower site used to replace a dead primary after 1 s, which threw the
partial copy away. A site without data now waits 5 minutes.

## Compression

Chunks of 1 MiB of the benchmark's table and index, on one core of a loaded host:

| Codec | Ratio | MB/s |
|---|---|---|
| S2 | 2.96 | 562 |
| zstd, fastest (chosen) | 3.85 | 167 |
| zstd, default | 3.94 | 79 |
| zstd, better | 4.08 | 36 |

The default level gains 2%, and four cores of it cannot fill 1 Gbit/s.

## The page cache

Three consecutive copies of 10 GB on an idle virtual machine used 97%, 83% and 75% of the budget, and added 0.3, 5.1 and 7.1 ms to the
p99, also of requests that did not cross the link. A repeat, sampled every 4 s, had the slow copy first, so the order was not the cause:

| Build | Copy | Budget | Added p99 | Cores in the kernel | Disk busy | Page cache |
|---|---|---|---|---|---|---|
| Before | first | 93.0% | 5.6 ms | 1.7 | 10% | +10 GB |
| Before | second | 96.5% | 1.3 ms | 1.25 | 10% | +10 GB, just freed by the first |
| With eviction | first | 98.2% | 1.6 ms | 1.3 | 10% | +0.14 GB |
| With eviction | second | 97.2% | 1.8 ms | 1.15 | 10% | +0.14 GB |

The disk was not throttled, and writeback was the same in all four. What differed was kernel time for each page of new cache. The
first touch of a page of a virtual machine faults on its host: filling 4 GB of tmpfs three times in a row ran at 0.27, 0.67 and
1.3 GB/s, on a loaded host. That explains the figures, but the faults were not counted, and 83% and 75% did not recur. A copy that
reuses a few pages avoids them, and a live database needs that anyway.

| Option | Result |
|---|---|
| `O_DIRECT` | Not built. It reads cached pages from the disk again, and has no readahead. |
| `RWF_DONTCACHE` | Not built. It needs Linux 6.14. |
| `mincore` before each chunk, with `FADV_RANDOM` | Written, then dropped. A readahead marker that the database has left can still start readahead, whose pages would count as the database's. |
| `mincore` once for each file, and `FADV_DONTNEED` for the other pages | Chosen. It takes 256 KiB for a file of 1 GiB. It also drops what the database loads of that file meanwhile. |

Of the remaining 1.6 to 1.9 ms, about 0.6 came from sharing cores with zstd. In three copies of 3 GB each, pinning it to 8 other cores
gave 1.1 to 1.3 ms, and `SCHED_BATCH` with a long slice 1.3 to 2.2 ms. The agent cannot know which cores are spare, so neither was kept.
`SCHED_IDLE` was not tried: a starved thread would hold up a garbage collection, and with it the gate. The link emulator allocated a
buffer for each chunk. After it reused them, three copies added 1.0 to 1.4 ms, in a build that also had a faster relay.

## Memory

The sender's RSS was 117 MB for 1 GB and 155 MB for 10 GB. `GODEBUG=gctrace=1` showed no growth: 60 MB were live, and the heap took
about 10 s to reach twice that, which is longer than a copy of 1 GB. Each stream held 18 buffers of 1 MiB, and the receiver's
`bytes.Buffer` doubled past its window. With four input buffers for the whole process, frames of their compressed size, and a queue
of pooled blocks, 27 MB are live.

## Slow disks

Unsaved progress was bounded only by size, at 128 MiB. That is half a second at the benchmark's rate, and 18 s at 60 Mbit/s.
The writer now also waits for a sync that is 250 ms old. The most that a kill can lose, simulated at that rate:

| One sync takes | 0.5 s | 1 s | 4 s | 8 s |
|---|---|---|---|---|
| Bounded by size | 7 MB | 15 MB | 60 MB | 119 MB |
| Also by the sync's age (chosen) | 9 MB | 20 MB | 29 MB | 29 MB |
| The same, once 4 MiB are queued | 7 MB | 20 MB | 29 MB | 29 MB |

Waiting fills the window, which a kill loses too, so it costs more while little arrives during one sync. On a loaded host with 4 s
added to each sync, the test that resumes 106 MB sent 131 and 126 MB with it. Without, it sent 115 and 142 MB, and so failed
once. Trusting unsynced files after a kill of the
agent alone would lose nothing, but an unchanged boot id does not prove that a volume has kept its writes.

## Rewinding from a standby

`pg_rewind` 15 takes the source's timeline from its last checkpoint. After a handoff, a standby has none on the new timeline until the
owner's spread checkpoint ends. It then found nothing to rewind, and the replica was copied in full; 18 rewound it. The replica now
asks the owner for a checkpoint, and waits until its upstream has it. Waiting without asking takes up to `checkpoint_timeout`.

## Verification

| Option | Result |
|---|---|
| Compare pages | Hint bits, free space and each index type need masking, and pages change meanwhile. Not built. |
| Pause replay at one LSN on a standby of each site | The pause is not exact, it delays a failover, and it never reads the primary. Not built. |
| Import the primary's snapshot on each standby | Chosen. A standby imports only its own exports, so one is overwritten with the primary's content. It needs no pause, and the primary's open transaction prevents recovery conflicts. |

Scanning by TID ranges would keep locks short, but such a scan uses no ring buffer and would evict the primary's cache.
A sequential scan that gives up its lock when someone waits avoids both. At first the standbys were scanned without waiting
for replay, and the scan then blocked the replay of an earlier `ALTER TABLE`. Each table now waits for a marker.

## A copy of 10 GB, against pg_basebackup

`go run ./bench/seeding -steps copy,copy,copy,kill,zstd copy` copies 10.1 GB of payment rows and their indexes, which compress
3.9 to 1, and compares every table file afterwards. It used PostgreSQL 15 with fsync on, an emulated link of 1 Gbit/s, 9 ms RTT and
a 50 ms queue, and a budget of 500 Mbit/s. Requests cross the link at 250 a second, open loop, with a p99 of 11.8 ms without a copy.
Both sites ran on one otherwise idle virtual machine with 32 AMD EPYC cores, whose page cache held the source's files.

| | siteshift, 3 consecutive runs | `pg_basebackup`, zstd | `pg_basebackup`, plain |
|---|---|---|---|
| Time | 42.4 to 43.0 s | 20.4 s | 8.5 s for 1.04 GB |
| Link rate | 97% to 99% of the budget | The whole link | The whole link |
| Bytes sent | 2.618 GB (1.04x) | 2.521 GB | The data's size |
| Sent again after a kill of the receiver | 0.14% (1 run) | Everything so far | Everything so far |
| Added to the requests' p99 | 1.0 to 1.4 ms | 53 ms | 51 ms |
| Growth of the page cache | 0.14 GB | | |
| Peak RSS of the sending agent | 104 to 108 MiB; 98 to 103 MiB for 1 GB | | |
| Peak RSS of the receiving agent | 64 to 66 MiB; 58 to 59 MiB for 1 GB | | |
| 45 TB, projected | 52 to 53 h | 25 h | 102 h |

`pg_basebackup` ran once each, and its output was discarded. The projections assume this data's compression ratio. Requests that
stayed within a site gained 0.7 to 1.2 ms, so most of the added latency arises on the host and not on the link.

The time includes the start of the receiving agent. A copy of 1 GB therefore uses only 79% to 88% of the budget, and it added 1.6 to
2.6 ms to the p99 of its 5 s. A host without idle cores slows a copy: at a load average of about 150 on 32 cores, it used 18% to 25%.
