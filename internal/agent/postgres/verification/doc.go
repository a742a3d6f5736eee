// Package verification compares the tables of a PostgreSQL primary with those of its standbys while
// writes and replay continue. Every server reads each table in the same MVCC snapshot, taken on the
// primary, and only digests travel. The primary's open transaction keeps vacuum from removing a row
// that a standby still has to read, so an old snapshot is replaced before the next table.
//
// It holds a shared lock on one table at a time, and skips the table within about 50 ms if a schema change waits for that
// lock. It also skips a table that was rewritten or dropped after the snapshot, and a database other than template0 that
// accepts no connection. A transaction with more than 64 subtransactions that outlasts 10 attempts to take the snapshot is
// an error.
//
// It runs no user's function as the superuser. It therefore skips a materialized view, or a table with stored generated
// columns, if an index expression or statistics on it use a function, operator or domain that no superuser owns. While it
// reads such a relation, VACUUM and CREATE INDEX count as schema changes. If an index expression relies on the
// application's search_path, amcheck checks only the structure of that table's expression and partial indexes.
package verification
