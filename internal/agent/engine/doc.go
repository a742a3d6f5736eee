// Package engine defines what an agent needs from the server behind a replica, and holds the parts that the
// engines share: the child process and the registry of downstream replication connections.
//
// # Adding an engine
//
//  1. Add its kind to the table in domain/kinds.go. Set IsUnreleased, so that the inventory accepts it only in
//     tests. The zero value of domain.Capabilities holds data and has the strictest elections.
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
// The status takes an LSN for a number of bytes. An engine whose native position is only partly ordered, such as a MySQL GTID set, can
// keep a log of its own, as package mysql does. The native position then never decides which log is longer. It only shows whether
// the log accounts for the server's data: any other transaction is a defect for Inspector, and the replica promises as an empty one.
package engine
