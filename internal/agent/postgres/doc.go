// Package postgres is the engine for stock PostgreSQL 15 to 18. The agent starts a server as a
// standby, and makes it a primary by a promotion onto the timeline whose number is the epoch. An adopted
// primary keeps running, on its own timeline. All replication passes through the agents, which read the acknowledgements in it.
//
// After a takeover, the timeline is the epoch without its era. Before a promotion, the agent writes placeholder history files for
// the epochs in between. An acknowledgement counts only on its own timeline. The settings that safety depends on are command-line
// arguments, which ALTER SYSTEM cannot override.
//
// # Standbys
//
// The agent checks each record before it is acknowledged. A standby whose log ends in damaged bytes is restarted, and fetches
// them again. It is copied if the upstream's copy stays damaged, or if valid records follow the damage. A stream resumes at the
// last replayed page, although PostgreSQL asks for the whole segment again.
//
// A standby that stops advancing for 10 s is unhealthy, and is restarted if its WAL receiver does not connect or its replay is
// suspended. When a primary raises a limit such as max_connections, the owner's standbys restart one at a time, and each waits up
// to 5 minutes for the other.
//
// A standby that starts from a checkpoint with over 64 open subtransactions accepts no connection until up to 15 s after their
// transaction has ended. It still replicates, votes and can be promoted. A handoff needs one standby at the target that accepts
// connections.
//
// # Promises
//
// A replica promises as an empty one if it has no log, an unreadable record between its replay position and the end of its log,
// an unmanaged timeline, a timeline that no epoch has reached, another system identifier than the other two, or a forked log.
// After a restart, a log must contain the last records of the shorter ones, by their checksum. If nothing shows which of two is
// forked, the election waits. A replica with a lost tablespace also promises as an empty one while another has all, but counts
// toward the majority for a winner whose log is at least as long. A winner whose WAL disk is full first removes up to four of its
// oldest segments that only wal_keep_size retains.
//
// # The seal
//
// If the log keeps growing for 40 ms, the agent terminates the processes that write, and lets none connect again. Suspending the
// server only keeps its own log from running on. If that happens anyway, the record's sealed_position keeps the replica stopped
// until it is rewound.
//
// A promotion at a segment boundary need not copy a segment. During the preflight, the target's replicas allocate the files for
// the next 10 s of log, up to 512 MB. The streams omit the padding after the switch record, and each receiving agent zeroes it in
// the file. A standby whose stream was interrupted can keep old bytes there, so a new primary zeroes the padding again before it
// archives an inherited segment. With archive_mode = always the segment is not switched, and the promotion takes longer.
package postgres
