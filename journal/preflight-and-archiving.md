# Preflight, prewarming and archiving

## Comparing hosts before there is a server

Collation versions are easiest to compare in SQL, but the check must come before a copy of terabytes. So each agent reads its
host from files and programs (`pg_config`, `getconf`, `locale -a`, the ICU name in the executable), and the primary says which
of those the data uses. A database in the C locale is then not blocked by another glibc.

## Readers on the target

The first version ended blocking readers only on the replica to be promoted. The test then stalled writes for 4.8 s: its two
standbys had flushed everything, but a WAL receiver switches timeline only when replay reaches the fork, so neither could
acknowledge the epoch marker. All standbys now end such readers around a handoff or a new epoch. Forcing a low
`max_standby_streaming_delay` would have been one line, but would cancel every long `pg_dump` on a standby for weeks.

## Prewarming

| Option | Outcome |
|---|---|
| Ship `autoprewarm.blocks` | PostgreSQL loads it only at a server start, and only with the module preloaded. |
| Create `pg_prewarm` in each database | A schema change that the user has not asked for. Used where it already exists. |
| TID range scans and `posix_fadvise` | Chosen. They need no extension, but cannot put index blocks in the shared buffers. |

## The archive

A standby with `archive_mode = on` marks received WAL as archived, so a killed or slow archiver leaves a gap.

| Option | Outcome |
|---|---|
| `archive_mode = always` everywhere | Six writers to one archive, and a restart at adoption. |
| The old primary finishes its backlog | Nothing is left to finish it after a lost disk. |
| The agent runs the command itself | Cannot run an `archive_library`. |
| Replicas share the archived position, and the successor marks the rest ready | Chosen. |

The position is up to a second old after a crash, and the manual's example command fails for ever on a duplicate, which would
stop the archive. Hence the rule that sets such a file aside. The test uses that command.

A copy begins at a checkpoint, so a replica that is promoted soon after it lacks the archiver's backlog. It logged an error and
advanced the position, while other replicas still had the segments.

| Option | Outcome |
|---|---|
| A copy includes the backlog | Does not cover a rewind, or a segment that only this replica has removed. |
| Such a replica is not promoted | A failover would wait for the archiver. |
| The successor fetches the segments, and holds the position back until then | Chosen. |

## Resuming a stream

A WAL receiver always restarts at the beginning of a segment. After a failover it fetched 14 MB twice, once for each timeline,
which took 0.57 s of a 2.3 s outage on separate machines. It writes each message at the LSN that the message names, without
checking for a gap. The tunnel now moves the start to the last replayed page, and for a new timeline copies the prefix from the
parent's file first. A hard link instead of the copy was rejected: PostgreSQL recycles the parent's file.
