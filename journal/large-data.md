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
