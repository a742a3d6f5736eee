# L74 and H115: a WAL overrun erased both standbys

**Found by** a model tester.

**How it showed.** One `VACUUM` wrote more WAL than `wal_keep_size` before either standby had received it. Both agents began a copy at once. No write was
saved until one ended (H115), and the loss of the primary's disk in that time lost 95 of 95 confirmed rows (L74).

**Cause.** WAL was retained by size. Only a rewind looked at the third replica, and only for 10 s.

## The guard

`ownership/rebuild.go` decides, from the statuses that the agents already exchange. Every rewind and copy passes `beginRebuild`, which asks it.

- A replica announces the last position that it shares with its upstream. It proceeds once the third replica holds that position and is not being rebuilt. Of two
  requests, the lower goes first. A request waits one lease period, so that a concurrent one is seen. An echo would need no clock, but an agent of cc449ca sends none.
- With the third replica down or stuck, waiting forever would stop writes that resume today, and proceeding would leave one copy. The replica therefore copies its
  files to `DATA_DIRECTORY.before-rebuild` first. Hard links would be free, but `pg_rewind` and crash recovery write in place. An election does not use that backup;
  it blocks on `DiscardedPosition`, and an operator can move the backup into place. Without room for it, the replica waits.
- An unreachable third replica counts only if it has acknowledged a later timeline than the requester's. A first version accepted any acknowledgement beyond the requester's
  log end. That is wrong: a standby acknowledges the first part of a record itself.
- A follower's writes are on a majority of the owner, so it needs no backup. Its primary goes first, since the others can copy only from it. With one timeout of 10 s,
  two of a follower's standbys were seen being copied at once during a failover of the owner, probably since the first copy kept failing meanwhile. Standbys there now wait 5 minutes for a failing rebuild.
- Redis needs no guard. It loads a full resynchronization with `swapdb`, and its old append-only files stay until the new ones are complete. Damaged files are moved, not erased.

With the guard alone, the L74 script read 685 of 685 rows, but the copies still happened.

## Retention

| Option | Why not |
|---|---|
| Change `wal_keep_size` at run time | Still a size, so a fast writer wins between two polls. Each reload would also apply the user's pending edits. |
| An unlimited `wal_keep_size`, with the agent removing segments | No recycling, and it disables the user's `max_slot_wal_keep_size`. |
| One slot for each standby | Five slots on each server, and a standby's copies of them must be advanced anyway. |
| **One physical slot on each replica, which its agent advances every second** | Chosen. A late agent retains more, never less. |

None of the others was built. A reader's position only rises, since a restarted standby reports a lower one while it replays WAL that it has. A position beyond a fork counts as the fork.
A file lists the readers that have had data, so a restarted agent retains WAL for an absent site, and not for one that was never seeded.

Writers are throttled by `SIGSTOP` for 200 ms at a time, since no setting slows a running `COPY` or index build. That happens only below 1 GiB of free space, when commits
already wait behind the same WAL. The first threshold, 10% of the disk, would have throttled with 18 GB free. It was suspected of a timeout in the two scripts, which recurred without it. On a 900 MB volume with throttled
receivers, a statement of 1.2 GB completed with at least 343 MB free (two runs). The less advanced standby was then copied.

A model tester found two faults in the first version. A standby's WAL disk filled, since `CHECKPOINT` on a standby removes nothing without a new checkpoint of the
owner; the agent now removes released segments itself, and asks for a checkpoint only if that frees nothing. And a primary that is being adopted still commits if its agent stops, so its slot would have filled the disk; that slot is now temporary.

With the link cut and 40 MB/s of WAL, a standby's volume of 1,950 MB then kept at least 493 MB free, and no write failed (one run).

With retention, both scripts pass with no copy for missing WAL. `VACUUM` wrote 353 MiB in 1.2 s with `wal_keep_size=64MB`, and the longest interval without a confirmed write
was 3.6 s, while the script throttled the receivers (one run, four shared cores).

**Test.** `TestWALIsRetainedByNeedAndStandbysAreCopiedOneAtATime`, `ownership/rebuild_test.go`, package `retention`,
`TestACopyDiscardsNothingWithoutPermissionAndKeepsItsBackupUntilItIsComplete`, `TestAStandbyThatCrashesDuringAFullResynchronizationKeepsItsSavedWrites`.

**Cost.** Each rewind or copy of a replica with data starts 1 s later, or 10 s and a local backup later if the third replica is down. Two copies at a site run in series. Each
replica runs three queries and lists `pg_wal` every second. An absent replica fills every other one's WAL disk up to the reserve. The agent starts servers with one more
`max_replication_slots`; a server that it has not started gives up one of its own, and without a free one keeps only `wal_keep_size`.
