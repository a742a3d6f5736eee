// Package engine defines what an agent needs from the server behind a replica, and holds the parts that the
// engines share: the child process and the registry of downstream replication connections.
//
// # Adding an engine
//
//  1. Add its kind to the table in domain/kinds.go. The inventory accepts it from then on, so do this last on a
//     shared branch. The zero value of domain.Capabilities holds data and has the strictest elections.
//  2. Implement Engine and Maintainer in a package below internal/agent. CheckInterfaces names the optional
//     interfaces that the capabilities require, and the agent refuses an engine without them.
//  3. Implement the client protocol twice: a gate/driver for the sessions, and a server for proxy/kinds.go.
//  4. Implement engineBinding, and add it to the table in agent/engines.go. It has no defaults. Its
//     needsWatchdog is the fence: a deposed primary must answer no client, even while its agent hangs.
//  5. Add the kind's package to the engines rule of .golangci.yml, and a client to test/conformance, which fails
//     for a kind that has none. It checks the promises through a handoff, a rollback, crashes and a lost disk.
//
// A takeover needs DataKeeper or MajorityTracker only if the defaults there do not fit. A standby of a deposed site must serve direct reads.
// Leases, elections, handoffs, the gate's hold, the link's budget, the schedule of copies and host health need no change.
//
// # What an engine must guarantee
//
//   - It starts a server as a standby, and only Promote makes a primary.
//   - A standby acknowledges only what it has flushed, and nothing once Follow has returned.
//   - StartBarrier passes only if all that the primary has made visible is on a majority, whatever a client has set.
//   - Only such data crosses the link.
//   - After Seal, no standby receives more.
//   - It discards a replica's data only after Upstream.AwaitRebuild.
//
// # Positions
//
// Elections, handoffs and Downstreams compare a domain.Position, which is totally ordered. An engine must therefore
// supply positions with the log matching property: of two logs whose positions have the same timeline, one is a prefix
// of the other, and every log that has reached a timeline contains all that was saved on the earlier ones.
//
// An engine whose native position is only partly ordered, such as a MySQL GTID set, has that property for the logs that
// the agents have produced, since one epoch has one writer and a standby applies in commit order. Its Timeline is the
// epoch of the last epoch marker in the log. Its LSN counts the transactions from the start of the history, not of the
// epoch, because Downstreams and the reported lag subtract and compare LSNs across a promotion. The marker is a transaction, and
// must be the first of its epoch. The count includes what is received and flushed, as the relay log, for Freeze, and
// only what is applied for ReadProgress; the engine therefore sets ReplaysLate.
//
// The native position never decides which log is longer. It decides whether a log is one that the agents have produced.
// Freeze reports a digest of it as ownership.DataState.TailChecksum, and LogMatcher compares a peer's with that of its own
// log's prefix of the same length. A set with a transaction that no epoch accounts for, an errant GTID, is a defect for
// Inspector: the replica promises as an empty one. Follow requires the replica's set to be a subset of the upstream's. It
// rebuilds if the excess is the unsaved end of an epoch, and otherwise returns ErrNeedsOperator.
// The rates and the lag in the status assume that an LSN counts bytes.
package engine
