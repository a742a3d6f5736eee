// Package verification compares the tables of a PostgreSQL primary with those of its standbys while
// writes and replay continue. Every server reads the same rows in the same MVCC snapshot, taken on the
// primary, and only digests travel. The primary's open transaction keeps vacuum from removing a row
// that a standby still has to read, so an old snapshot is replaced before the next table, and each range
// of blocks of a large table has its own. A row that moves between two ranges meanwhile is compared twice
// or not at all. amcheck cannot divide an index, so the check of each has one snapshot.
//
// It holds a shared lock on one table, or on up to 64 small ones, and releases it within about 50 ms if a schema change
// waits. It skips a table after three such attempts. It also skips a table that was rewritten or dropped after the
// snapshot, and a database other than template0 that accepts no connection. A transaction with more than 64
// subtransactions that outlasts 10 attempts to take the first snapshot is an error.
//
// It runs no user's function as the superuser, and so plans no query of a relation whose index expressions or statistics
// use a function, operator or domain that no superuser owns. It reads such a table whole, and skips such a materialized
// view or table with stored generated columns. The same holds after ANALYZE or a schema change has locked it for 5 minutes.
// A standby replays no later schema change before it has ended such a query (replayfence.go).
// While it reads either of the last two, a new VACUUM and CREATE INDEX count as schema changes. If an index expression
// relies on the application's search_path, amcheck checks only the structure of that table's expression and partial indexes.
//
// See journal/verify-snapshots.md.
package verification
