// Package seeding copies a running PostgreSQL 15 to 18, primary or standby, into an empty data
// directory, and resumes after any interruption. It uses no backup session. The copy is the state of a
// standby that has crashed: the control file of a checkpoint that precedes every read, files of any
// later age, all WAL since that checkpoint, and a minimum recovery point that follows every read.
// Replay repairs each page that changed, from its full-page image. Files and WAL use one connection
// each, so that WAL keeps flowing while the files are paused.
//
// The source first runs a checkpoint if its last one is over 32 MiB of WAL old. Files are sent in sorted order, in zstd
// chunks of 1 MiB, with at most 8 MiB in flight. Only WAL that is on a majority crosses the link. The receiver syncs before
// it saves its progress in siteshift_copy/, and waits for a sync that takes over 250 ms, so a slow disk slows the copy
// instead of enlarging what a crash loses. global/pg_control is written last. Until then the replica counts as empty,
// acknowledges nothing, and cannot be started.
//
// The source retains the WAL after the last position that the receiver has reported as durable. The WAL keeps arriving
// while the receiver checks it, and through ReceiveSegments while the new standby replays it.
//
// A copy starts again if files that it has copied are missing, or if, within the owning site, it holds WAL that a failover
// has discarded.
//
// The sender drops each page that was not cached when it opened the file, and the receiver drops each page once it is
// synced. Files under 1 MiB are cached as usual. Only the list of one directory's files grows with the database.
package seeding
