// Package maintenance is the work of a PostgreSQL replica's agent that involves its peers, and that ownership does not depend
// on: preflight checks, warm buffers and sessions at the other site, copies of slots, and the continuity of the WAL archive.
//
// # Prepared sessions
//
// Before it holds writes, a handoff reads each session's state between two transactions, which delays one request by a few
// milliseconds. It opens, restores and warms a connection on the target, and then follows new sessions, new statements and ended
// sessions until the hold. The hold sends only what the target lacks, and a retry reuses the connections. Outside a handoff, only
// sessions that are over 10 s old get one, and a handoff skips those that have had no request since. Its captures yield to a busy
// server's clients only after they have used 250 ms of each core.
//
// The preparation ends after 10 s without progress, or after 90 s. If the remaining state would then take over 1 s, no write is
// held: a cutover is declined, and an undo or a rollback tries again. After the 90 s, a rollback closes those sessions instead.
//
// An unused connection closes 10 s after the handoff, 2 minutes after an aborted one, or when a login needs its slot. Idle
// sessions connect to the new primary within 2.5 s, so a login that could take one of their slots waits until 3 s after a handoff
// or an evacuate.
//
// # Warm buffers
//
// All listed blocks enter the page cache. A batch or a rollback does not wait for them if a pass has finished within a minute.
//
// # Readers on standbys
//
// A reader that blocks the replay is terminated within 10 s of the start of a handoff or of an epoch. Unless it holds a lock, the
// other transactions that have run there for 0.1 s can be terminated with it. A dry run leaves it, and reports the lag. If a new
// primary has only standbys whose replay is paused, they resume after 0.5 s.
package maintenance
