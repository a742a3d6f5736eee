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

## Verification

| Option | Result |
|---|---|
| Compare pages | Hint bits, free space and each index type need masking, and pages change meanwhile. Not built. |
| Pause replay at one LSN on a standby of each site | The pause is not exact, it delays a failover, and it never reads the primary. Not built. |
| Import the primary's snapshot on each standby | Chosen. A standby imports only its own exports, so one is overwritten with the primary's content. It needs no pause, and the primary's open transaction prevents recovery conflicts. |

Scanning by TID ranges would keep locks short, but such a scan uses no ring buffer and would evict the primary's cache.
A sequential scan that gives up its lock when someone waits avoids both. At first the standbys were scanned without waiting
for replay, and the scan then blocked the replay of an earlier `ALTER TABLE`. Each table now waits for a marker.
