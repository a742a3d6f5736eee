# How long `verify` holds back vacuum

**Problem.** One snapshot served a whole database. By extrapolation that is 7 to 21 hours for 2 TB, in which vacuum removes nothing on the primary.

**Built.** Tables need no common snapshot, so one that is a minute old is replaced before the next table. Tables are matched by OID, so a rename or a rewrite in between no longer skips one.
The new snapshot is opened before the old is closed: a transaction with many subtransactions can prevent an import, which must not end hours of work.

**Ranges of one table.** After that, the largest table still set the limit. A range needs a query by `ctid`, and so the planner, which evaluates the expressions of
indexes and statistics as the superuser.

| Way to plan safely, by reading | Why it was rejected |
|---|---|
| The existing guard, for each range | Its lock cancels autovacuum, and keeps the next one off that table for as long as the snapshot did |
| `ROW EXCLUSIVE` instead | Excludes a new index, but not `CREATE STATISTICS` |
| `SET ROLE pg_read_all_data` | A function can reset the role |
| A cursor, declared under a guard that is then released and cancels nothing | `rowdigest` would have to digest `FETCH` replies, an agent of the last release would send the rows across the link, and a range would wait for a running vacuum. |
| `SHARE` on `pg_statistic_ext` | A statement releases that catalog before it commits, and every `ANALYZE` would wait |
| `TABLESAMPLE SYSTEM`, for its ring buffer | The samples of one seed are nested, and do not partition a table |

**Chosen: a guard that may wait in the queue.** PostgreSQL grants a lock in order. A guard that waits only for a vacuum of that table therefore excludes `CREATE STATISTICS` as well as one that has the lock, and
need not cancel the vacuum. An `ANALYZE` does not count as such a blocker: it calls a range type's `subtype_diff`, which a user can write. The guard is released once every server has begun its
`COPY (SELECT ... WHERE ctid ...)`, so it is held for one wait for the replay. The reply filter marks that moment with an empty row; behind an older agent the guard lasts the whole range.
A range is 1 GiB with its share of the TOAST table, and the last one is open, so that it covers blocks that only a standby has.

A `WHERE` clause also makes the planner evaluate `CHECK` constraints if the database sets `constraint_exclusion = on`. The session turns that off, and a test fails without it.

**Found in the renewal between tables.**

| Defect | Fix |
|---|---|
| `CREATE INDEX CONCURRENTLY` waits for the snapshot, which counted as a wait for the table's lock. Each table was then skipped until the snapshot was a minute old. | A lock request expires the snapshot, and a scan has three attempts |
| Each renewal waited for the replay, and a lag of one minute ended the whole run (by reading) | Only scans wait, and a timeout costs one attempt |
| A renewal had one attempt, where the first snapshot has ten (by reading) | Ten, and then 10 s with the old snapshot |
| Each table waited for a marker to cross the link, which batches WAL for 200 ms | Up to 64 tables of 16 MiB in all share one. The group doubles after a success, and falls back to single tables on any finding. |

**Cost and what is left.** A scan by `ctid` has no ring buffer, so a table over 1 GiB passes through `shared_buffers`, where it replaces pages that were not used for one turn of the clock. That was not measured.
`amcheck` cannot divide an index: each index of a large table has its own snapshot, for as long as it takes to read the index and the table. A table whose index expressions use a user's function is read in one snapshot.
The figures are in [large-data.md](large-data.md).
