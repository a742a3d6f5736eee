// Package session follows one PostgreSQL client session as its bytes pass through the gate. It finds
// the transaction boundaries, authenticates the client, keeps what is needed to log in again, captures the session's state
// from its server and restores that state on another server.
//
// docs/reference/postgresql.md has the common cases. The sections below have the others.
//
// # Restored
//
//   - The defaults of the role and the database at login, also as the values of RESET. One that only a superuser may set, such as
//     a logging setting, takes its new value.
//   - client_encoding, standard_conforming_strings, DateStyle, IntervalStyle, TimeZone, search_path and
//     default_transaction_isolation, whatever their source.
//   - A temporary table's rows, ctid values, defaults, constraints and indexes. The ctid values change if the server has pruned
//     and refilled its pages. The dry run then lists the session as at_risk, and a later statement that can read a ctid closes
//     it. Rows that are inserted later can get other ctid values.
//   - LOAD of a module without functions, such as auto_explain. Modules are read from the memory map of the server process. Those
//     of contrib other than dblink, isn and sslinfo are known to be stateless, as are PostGIS, pgvector, TimescaleDB, pgAudit,
//     pg_cron and pg_repack.
//   - The cancel key, through any proxy. A cancel request has no effect on a request that is still held.
//
// # Closed with 57P03
//
//   - A session that lacks a custom setting for which a default has been added since its login. Also one of a user who is no
//     superuser, if the default of session_replication_role, lo_compat_privileges, allow_system_table_mods or event_triggers has
//     changed.
//   - A prepared statement with a date or time constant, if DateStyle, IntervalStyle or TimeZone has changed since it was
//     prepared. Also one with a backslash, if its round trip may have assigned standard_conforming_strings first, and a PREPARE
//     that is invalid between transactions or would get other parameter types. The unnamed statement fails with 0A000 instead.
//   - A role, a setting or temporary tables whose privilege the user has lost, and a setting that only its SET ROLE permits.
//   - A session whose role or database has lost its name to another, and one whose SET ROLE names a role that was renamed since.
//   - A setting or a channel with a character that the conversion to client_encoding and back changes, such as the yen sign in SJIS.
//   - A session that finds no prepared connection, and no longer passes pg_hba.conf.
//   - Without access to the server's memory, a pg_trgm threshold that was not set by a literal.
//
// # The handoff waits
//
//   - For temporary tables in a database whose event triggers fire for them, and for one with a tsquery or an XML value that its text does not reproduce.
//   - For a temporary table with rows, in a session whose SQL or stored code names ctid, xmin or a computed column, and for one
//     with the name of a permanent relation that an earlier prepared statement may use.
//
// A session that has only prepared statements since its last transaction, with no Sync, as after asyncpg's prepare(), is no open
// transaction. After 100 ms the gate sends that Sync itself.
//
// # Locks and listeners
//
// Once the last transaction has ended, the next primary takes each advisory lock, and runs each LISTEN, on a connection that it
// reserves for the session. That works while the client is idle and its proxy is paused. A lock is never taken again without its
// holder's knowledge.
//
//   - An evacuate gives the standbys 0.3 s, plus 20 ms for each such session, up to 1.5 s. It is undone if none has finished by
//     then. A session whose reservation is incomplete when the next primary opens is closed.
//   - After a detach, a restart of the agent closes these sessions, since direct clients could lock or notify in the gap.
//   - The drain lets the holder of an advisory lock go on while that lock has a waiter, and lets COMMIT PREPARED and ROLLBACK
//     PREPARED run.
//   - A reservation ends after 5 minutes if its proxy has not claimed it, or after 10 s if that proxy has stopped gracefully.
//
// # Logins
//
// A startup packet has at most 10,000 bytes and 10 s, and a login 32 KiB a message and 60 s. Beyond that the client gets 08P01.
// Passwords are checked with VALID UNTIL. For SCRAM, the gate logs in with the client key from the exchange, and never learns the
// password. A session outlives a change or the expiry of its password, as on a direct connection; package access says how.
package session
