# How long `verify` holds back vacuum

**Problem.** One snapshot served a whole database. By extrapolation that is 7 to 21 hours for 2 TB, in which vacuum removes nothing on the primary.

**Built.** Tables need no common snapshot, so one that is a minute old is replaced before the next table. Tables are matched by OID, so a rename or a rewrite in between no longer skips one.
The new snapshot is opened before the old is closed: a transaction with many subtransactions can prevent an import, which must not end hours of work.

**Not built: ranges of one table.** The largest table or partition still sets the limit. A range needs a query by `ctid`, and so the planner, which evaluates the expressions of
indexes and statistics as the superuser.

| Way to plan safely, by reading | Why it was rejected |
|---|---|
| The existing guard, for each range | Its lock cancels autovacuum, and keeps the next one off that table for as long as the snapshot did |
| `ROW EXCLUSIVE` instead | Excludes a new index, but not `CREATE STATISTICS` |
| `SET ROLE pg_read_all_data` | A function can reset the role |
| A cursor, declared under a guard that is then released and cancels nothing | Promising. `rowdigest` would have to digest `FETCH` replies, and a range would wait for a running vacuum. |
