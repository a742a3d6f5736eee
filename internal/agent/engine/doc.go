// Package engine defines what an agent needs from the server behind a replica, and holds the parts that the
// engines share: the child process and the registry of downstream replication connections.
//
// docs/design/adding-an-engine.md lists the steps for a new one.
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
