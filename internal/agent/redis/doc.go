// Package redis is the engine for Redis and Valkey. The server always starts as a replica, and a planned
// handoff keeps its contents, scripts and configuration. A cache keeps nothing on disk, and any other
// promotion empties it, since it may have missed an invalidation.
//
// A Redis that holds data loses no confirmed write:
//
//  1. A reply is released only once a marker, written after the reply was produced or with no write since,
//     is on the disks of the primary and of another replica of its site (barrier.go, majority.go).
//  2. A standby's agent acknowledges only offsets that are in the append-only file (acknowledgement.go).
//  3. A marker is part of the replicated data, so a copy that has it has every earlier write, also after a
//     restart. An election ranks copies by the epoch and number of their marker (marker.go).
//
// A marker thus has the role of a commit record, and the election is that of PostgreSQL.
//
// # Configuration
//
// The copy is siteshift-configuration.json in the data directory, with a duplicate that replaces a damaged one. A Redis that holds data
// saves a change through a proxy like a write, and a direct one follows within about a second. A cache's failover keeps the latest copy among the replicas that vote. A
// handoff undoes a CONFIG SET of a setting that the inventory names. A replica keeps the file names that it was adopted with.
//
//   - The other site stops replicating while it refuses a setting or lacks a module, and status names the cause. A standby of the
//     primary's own site only logs that.
//   - rename-command is read from the configuration file and its includes. The adoption refuses a rename that is only on the
//     command line, but notices a command that is disabled there only if it is a usual one, such as FLUSHALL or KEYS. PING, PSYNC
//     and REPLCONF must keep their names.
//   - If an ACL SETUSER denies the default user one of the agent's commands, the agent allows it again and logs a warning. It
//     cannot if ACL is denied too, and a Redis that holds data then stops answering.
//   - Until finalize, no replica of another version is started.
//   - With redis_expiry_translation waived, keys expire at the wrong time after a promotion with a clock offset. An evacuate is
//     declined for an offset as a cutover is.
//   - maxmemory, min-replicas-to-write and stop-writes-on-bgsave-error apply to clients, but not to the agent's own writes. A new
//     primary waits up to 1.5 s for min-replicas-to-write replicas before it admits clients.
//   - A repl-backlog-size in the inventory's settings is not raised.
//
// # Files
//
// A write waits for its own sync, the marker's, the replica's and that of the replica's checksum. The checksum is a .crc32 file
// beside each part of the append-only file. A replica acknowledges a write only once that covers it, and a start discards the
// rest. A replica whose files do not load or do not match counts as empty (verification.go).
//
// A server that rejects a command of its primary or of its own file exits, and takes a full copy. The other site receives only
// saved writes. A replica with the data of another resource or cluster is left untouched.
//
// Files that the first version wrote last do not name their resource. They win an election only if they continue another
// replica's, and otherwise status asks the operator to check them. They count as this resource's if they share a marker (epoch,
// author, count and offset) with it.
package redis
