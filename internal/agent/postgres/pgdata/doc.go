// Package pgdata is the only code that knows PostgreSQL's file formats and memory layout. It reads a data
// directory without a running server, and refuses a major version that it was not made for.
// The sections below list every such dependency of siteshift, none of which PostgreSQL promises to keep.
//
// Another pg_control version or a block size other than 8 kB is declined at adoption too. An agent neither starts nor replaces
// such a data directory. To add a version, compare each item below with its source, add its two constants to versionFormats, and
// run scripts/test-newest with it.
//
// # What siteshift reads
//
//   - global/pg_control, for the system identifier, the checkpoint, the segment size and the primary's limits. Its checksum and
//     version are checked.
//   - WAL page and record headers, for the end of the log and a checksum of its tail. The page's magic and address are checked,
//     and the record's checksum and link to its predecessor.
//   - Commit, abort and sequence records, to hold a reply until what it reveals is saved.
//   - Logical messages after a fork, and backup_label.old, to tell an elected timeline from an unmanaged one.
//   - Timeline history files and postmaster.pid, to compare replicas and find a running server.
//   - Shared memory, through /proc/PID/mem: the running transactions, from the symbol ProcGlobal and the process array, and the
//     insert position and the WAL buffers in "XLOG Ctl". They are compared with the server's own answers on connecting.
//   - A backend's heap and static variables, through process_vm_readv: its custom and floating-point settings, its table of
//     sequence values and the generator of random(). Each address is found by changing the value in a session.
//   - A logical slot's state file, for its restart position. The magic number is checked here, and the checksum by the standby.
//   - The names of relation forks and temporary files, to find unlogged relations and what a copy omits.
//
// Memory is never written. An agent that may not read it sends queries instead.
//
// # What siteshift writes
//
//   - A copy's pg_control, at the end of seeding: the source's, with the state and minimum recovery point of a crashed standby.
//   - The main forks of unlogged relations, by recovery_end_command: the source's pages, with the LSNs of GiST pages reset.
//   - N.history, before a promotion that skips the number N: a timeline that forks at 0/0, which no recovery can follow.
//   - pg_wal/xlogtemp.siteshift-probe, during background work: one block of zeros.
//   - pgsql_tmp.siteshift-* in base and in each tablespace, after a checkpoint: an empty directory, which DROP TABLESPACE
//     removes, lists of files, and the last checkpoint under an agent. Backups omit them.
//   - Unused WAL segments, renamed to the new timeline at a fork.
//   - A new timeline's first segment, after a failover: the replayed part of its parent's segment.
//   - A segment of page headers without the continuation flag, when a standby waits for the rest of a record that a new timeline
//     has abandoned.
//   - Zeros in the padding after a switch record, at a handoff and before archiving an inherited segment.
//   - archive_status/*.ready and *.done, after a promotion, for what the old primary has not archived.
//   - From version 17 on, a WAL summary without blocks, for the page header that the summarizer skips after a fork at a page
//     boundary.
//   - A standby's exported snapshot, during verify: the primary's snapshot.
//   - pg_replslot/NAME and pg_logical/snapshots of a stopped standby, for a new logical slot: the primary's files, and an empty
//     marker.
//   - An empty file named promote, followed by SIGUSR1, as from pg_ctl promote.
//
// # Behavior that siteshift relies on
//
//   - A promotion takes the first timeline number that has no history file, and removes standby.signal before it writes that
//     file.
//   - A WAL receiver writes each message at the LSN that the message names. So a stream can resume within a segment, and omit
//     padding.
//   - A server flushes and sends a part of a record only up to a page boundary.
//   - A primary that is suspended by SIGSTOP can be resumed, or killed and recovered as after a crash.
//   - A standby that has begun its replay refuses a connection with 57P03 and a detail, and can be promoted from then on.
//   - A connection with replication=database counts against neither max_connections nor a database's CONNECTION LIMIT.
//   - SIGUSR1 makes the archiver look for .ready files, and the checkpointer write the next buffer of a spread checkpoint.
//   - The title of the startup process begins with "postgres: [CLUSTER_NAME: ]startup".
package pgdata
