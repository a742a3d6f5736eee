# Large data

The mean database has 140 GB and the largest 2 TB, but no run had used more than 10 GB, and that one only for the copy.
`go run ./bench/large` takes one PostgreSQL through every step under checked writes. [verify-snapshots.md](verify-snapshots.md) has the changes to `verify`.

## The WAL that a source retains for a copy

Retention by need had turned "a busy database is seeded again and again" into "its WAL disk needs room for hours of WAL". Four periods made the source keep it.

| Period without a release | Fix |
|---|---|
| The search of the copy's WAL for a database that was copied by file | The WAL connection reopens during the search |
| The same search, repeated at the first start | Skipped for the range that the copy has searched |
| The replay, since PostgreSQL asks for WAL only at the end of its own | The agent installs the upstream's complete segments until the WAL receiver connects. This serves any standby with a backlog of two segments. |
| None, but the source released what it had queued. An interruption that outlasted `wal_keep_size` lost the WAL in flight, and with it the copy (by reading). | The receiver reports its durable position, on a connection of its own |

| Rejected on paper | Reason |
|---|---|
| `restore_command` | It fetches only the segment that the replay needs next |
| `pg_receivewal` into `pg_wal` | It would count as a standby's stream, and starts only where its directory ends |
| A margin of 512 MiB in place of reports | With less room than that, the reader's position would lie before the oldest segment, and count for nothing |

The fetch stops at the end of its timeline, since the replay looks for a new one only when it streams. After a failover of the source during the replay, the new primary retains the WAL as before.
A read replica does not fetch ahead. The first version did, and a model that read it found that its readers could then have seen WAL that is not on a majority.

`-updates 10 -replay 1 -budget 50Mbit -retention 8 -megabytes 1500 -steps adopt,seed` gives each server room for 120 MB of WAL. In one run each, side by side on the same cores, the old build finished a copy within the site, found that
"the upstream no longer has the WAL that this replica needs", and began again; the new one seeded all five replicas once. The old build's copy was also slowed by the late timers below.
With `-megabytes 1000 -replay 3 -retention 12`, the source retained up to 143 MB during the replay before, and 78 MB after; neither copied across the link twice, but the new build started one copy within the target site twice, and the reason was not kept.
Sampled every 2 s at 45 MB/s of WAL, the new build's source retained 37 to 109 MB throughout the copy and its replay.

## Four finds that the size did not cause

**Late timers.** A copy within a site ran at 12 to 32 MB/s on cores that were two thirds idle, in some runs only. The first guess was the benchmark's own polling. The budget's probe was late by 10.2 ms again and again, and only in the primary's
agent, while a Python process on the same cores woke within 2.2 ms. The thread that leaves Go's poller to run the event loops is not replaced until the runtime's monitor notices. The loop now starts an empty goroutine once it has run for 1 ms after
a wake-up. Three runs each, of 250 timers of 20 ms beside random events:

| Events a second | Timers over 10 ms late: before; after | CPU time in 5 s, ms: before; after |
|---|---|---|
| 50 | 0; 0 | 50 to 53; 53 to 59 |
| 300 | 32 to 37; 0 | 96 to 97; 103 to 105 |
| 1,000 | 11 to 21; 0 | 171 to 178; 167 to 178 |

No test covers this, since it is a matter of speed. A timer can still be late by the 5 ms after which the loop parks.

**Small files.** On separate machines, the 1,300 files of an empty database took 40 s. Each `fsync` allocated its own delayed blocks, and so needed its own commit of the ext4 journal. The receiver now writes back all files first.
`BenchmarkSmallFiles` on ext4 on a loop device, three runs each: 140 commits and 252 to 301 ms for 1,000 files before, 11 commits and 75 to 126 ms after. Without a journal: 107 to 134 ms, and 82 to 135 ms. The 40 s were not measured again.

**Another agent's socket.** After a detach, a second adoption, a new copy of the first replica and a handoff, two standbys stopped for good, in two of two runs. The detached server had listened in its agent's private directory, which the adoption
recorded as public. A second agent of the same host bound that path, so the first relayed its standbys to the wrong server. A marker file now identifies each private directory, and the same sequence has passed in every run since.

**An index build behind the agent's `ANALYZE`.** Beside a cutover, `CREATE INDEX CONCURRENTLY` took 39 s once and over 110 s once, and each handoff was declined for it. It waited for the snapshot of the `ANALYZE` that follows the previous
handoff, which yielded only to a relation's lock. It now yields to that wait too. At 2 GB, the cutover was still declined after 30 s before, and took 7.5 s after. The table below is from before this change.

## Every step at two sizes

One run of each column, with PostgreSQL 15.18 and 16 MB segments. **All files were on tmpfs,** and all six replicas shared 5 cores of a busy virtual machine. The link had 9 ms RTT and a budget of 500 Mbit/s. A client sent 200 writes a second, open loop,
each of which updated a random row of the large table. `wal_keep_size` was 0.8% of the data, as 16 GB are of 2 TB, `shared_buffers` a sixteenth, and `checkpoint_timeout` 30 s. No acknowledged write was lost or doubled, and only the failover failed any: one for each connection.
A step is followed by a pause of 1 s that is not counted, so the copies within the target took up to 2 s longer. Each small table has an index.

| Seconds (longest write, ms) | 0.3 GB | 2.9 GB | 1,000 tables | 10,000 tables | 140 GB; 2 TB, in proportion |
|---|---|---|---|---|---|
| `adopt --dry-run` | 0.5 | 0.4 | 0.5 | 0.4 | the same |
| `adopt`, with two copies in the site | 4.8 (165) | 26 (117) | 6.5 (205) | 7.0 (539) | 21 min; 4.9 h |
| Copy across the link | 2.1 | 11.6 | 1.9 | 3.1 | 9 min; 2.2 h |
| Two copies within the target | 0.4 | 12.5 | 0.1 | 1.3 | 11 min; 2.7 h |
| Catch-up, after 5% was written during a link cut | 0.1 | 1.8 | | | |
| Preflight and dry run | 0.3 | 0.3 | 0.4 | 0.4 | the same |
| Cutover | 0.6 (60) | 0.8 (56) | 0.8 (116) | 1.2 (81) | see below |
| Rollback | 1.0 (76) | 1.0 (66) | 1.0 (132) | 1.5 (86) | see below |
| `verify` | 12.7 | 33 | 15 | 122 | 26 min; 6.2 h |
| Its oldest snapshot | 11 | 14 | 14 | 60 | a minute |
| `pg_basebackup`, discarded | 0.5 | 4.0 | 0.5 | 0.9 | bound by the disk |
| Failover, by a kill of agent and server | 1.3 (952) | 1.5 (1,191) | 1.7 (1,467) | 1.6 (1,896) | the same |
| Rewind of that server | 4.5 | 4.8 | 4.6 | 4.8 | see below |
| New copy of a standby | 7.6 | 27 | 4.8 | 3.9 | 21 min; 5.1 h |
| `finalize` | 0.2 | 0.2 | 0.2 | 0.3 | the same |
| `detach` | 1.6 (417) | 3.9 (431) | 1.3 (315) | 1.5 (636) | see below |
| All three copies, beside a bulk load, an index build and a `VACUUM` | 12 (306) | 84 (1,150) | | | |
| Cutover beside a load of a tenth of the data | 1.6 (93) | 7.1 (172) | | | |
| Cutover beside `CREATE INDEX CONCURRENTLY` | 2.6 (203) | 39 (122) | | | |
| Cutover beside `VACUUM FREEZE` | 1.3 (97) | 12.8 (1,823) | | | |

- A cutover waits for such a statement with writes flowing, or is declined: three times beside the larger index build, each after 10 s. No statement failed, and `verify` found no difference afterwards.
- Unexplained: in the `verify` after the last of those cutovers, one write took 1.8 s at 2.9 GB, and 0.95 s at 2 GB.
- A second run of 2.9 GB on a quieter host adopted in 15 s, and copied across the link in 12.9 s.
- A handoff, a rewind and a detach read the shared buffers and the WAL since the last checkpoint, and not the data. These runs had at most 187 MB of buffers and 30 s of WAL, so they say little about a server with 100 GB of buffers.
- `verify` of 1,000 tables took 93 s before its tables shared a marker. It still takes one round trip across the link for each table. Other runs of the 0.3 GB took 4.1 to 9.3 s.
- Not measured: a real disk, where replay and the budget are slower; Redis; `amcheck`; an archive.
