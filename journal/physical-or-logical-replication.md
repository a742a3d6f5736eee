# Physical or logical replication

**Problem.** A database is served from two sites for weeks and must be able to go back at any time. The replication
method decides what survives a round trip, and how long writes stall at the cutover.

**Options.** The reference prototype measured a 15 ms stall with logical replication and 143 ms with physical replication
on 16 MB segments. `bench/stall -system logical` builds it on the peer's clusters, where it stalls for 0.4 times as long as
siteshift ([figures](earlier-measurements.md#write-stall)). It stays out of the product, because it carries no DDL or sequences and fences nothing.

| | Physical | Logical |
|---|---|---|
| Schema changes, sequences, large objects | carried | not carried; each needs its own mechanism in both directions |
| A client that bypasses the proxy | cannot write to a standby | can write to the subscriber |
| In-site failover at either end | one log, one position | the slot must fail over too, which PostgreSQL 15 cannot do |
| Stall | a shutdown, a promotion and a new timeline | about one round trip |
| Lost by the copy | unlogged tables, logical slots | tables without a replica identity |

**Choice.** Physical. Weeks of deploys change the schema, and a rollback that silently lacks a column is worse than
100 ms. Preflight declines a handoff while unlogged relations or logical slots exist.

**First measurement** (2027-01-07, idle database, 9 ms RTT, fsync on, PostgreSQL 15.18, 16 MB segments, three handoffs):
held for 103, 111 and 127 ms. Seal 22 to 25 ms, confirm 13 to 17, release 3, verdict 13 to 16, promote 52 to 66.
Promotion dominates, as the prototype predicted.

## Timeline numbers

Two standbys promoted in turn both choose timeline 2. The planned remedy was an epoch marker that is read back from each
replica, plus a comparison of history files. That needs a running, fully replayed server for every vote, and a standby
that has fetched the first `00000002.history` cannot follow the second. PostgreSQL picks the first timeline without a
history file, so the agent writes comment-only files for the skipped numbers and the timeline becomes the epoch. Raft's
(term, index) comparison then applies directly. The cost: WAL archiving does not archive the placeholders, so a
point-in-time recovery with `recovery_target_timeline=latest` stops at the first gap. Archiving support must copy them.

## Reading the position

`pg_last_wal_replay_lsn()` can lag WAL that was flushed and acknowledged, and no function says that replay has reached the
end of the local files. Watching the startup process's wait event has a race with the exiting WAL receiver. The agent
scans the last segment itself instead (about 150 lines), which also works for a crashed or paused server.

## Streams through the agents

The alternative was to let standbys connect directly and feed the other site from a standby. Relaying costs two hops on
the commit path, and gives: fencing by closing a socket, acknowledgements without polling, a constant
`primary_conninfo`, compression, and a filter that ships only saved WAL.

**What failed.** A standby's first status reports its own replay position, which may lie on an abandoned branch, so the
relay caps each acknowledgement at what it has sent. A freshly copied standby that needed no WAL then never counted, and
the first epoch marker waited 15 s for the next background record. The cap now starts at the stream's start position.

A Redis primary changes its replication ID when the first replica attaches, so "caught up to the position sampled at
connect" never held. A cache now counts as caught up once its link is up.
