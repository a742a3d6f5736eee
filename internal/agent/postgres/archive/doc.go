// Package archive keeps a WAL archive free of gaps across handoffs and failovers. Every replica tracks how
// far the primary has archived, and a new primary offers the rest to its own archiver.
//
// Timeline numbers can skip, and recovery_target_timeline = 'latest' stops at the first missing history file, so the
// archiver gets a placeholder for each skipped number. A handoff or a failover skips a number that restore_command shows
// within 3 s or 1 s. At a handoff, the old archiver is suspended at the seal and killed with its primary.
//
// A successor may offer a file that is already archived. If the command fails for it, the file is set aside and retried.
// After three failures, with other files succeeding in between, it is compared with what restore_command returns. Unless
// the two are equal, a copy stays in pg_wal/siteshift_unconfirmed, and every later primary offers it again while its
// archiver is idle, at intervals that grow to 51 minutes.
//
// A successor that lacks an unarchived segment fetches it from another replica, at its own site if possible, without
// pacing. A former primary keeps such segments in pg_wal/siteshift_backlog. With archive_mode = always, each replica
// archives its own WAL instead, and its unarchived files wait in pg_wal/siteshift_unarchived during a rewind or a copy.
package archive
