// Package intake holds a cluster's recent traffic. Each control node receives OTLP spans and the
// proxies' edge counts into a Window of bounded size, which keeps a sample that depends only on the
// trace id. GatherSample joins the windows of all nodes on demand, and FindDrift checks a plan
// against the result. Nothing here touches the site store or the disk.
//
// The window expires in eighths of 8 MiB. When one fills, it keeps half of the traces, by a hash of the trace id. A reader takes
// the sparsest sample among the nodes, gets whole traces, and scales the request counts back up. A trace that lacks a parent span
// is skipped and counted, unless no trace has a parent for that operation, which makes it an entry point with an untraced caller.
//
// The command line reads up to 32 MiB from each node, within 15 s. The drift check reads up to 4 MiB within 2 s, and takes
// budgets from the control nodes' inventory. It is off if the plan has no basis and no node has otlp_addresses. For a database or
// a cache, a counted call is one read from the client's socket.
//
// # Limits of one node
//
//   - A request has at most 16 MiB before and after gzip, 524,288 commas and 10,000 levels in JSON, and 10 s to arrive.
//   - 4 requests are in memory, decoded on one core, and 252 more wait for up to 2 s. A connection has 4 streams and an idle
//     timeout of a minute.
//   - A name or an attribute of over 1 KiB is dropped, as is what exceeds 4 KiB for a span. Events, links and unused attributes
//     are never stored.
//   - Edges beyond 524,288 counts are dropped. A span with an invalid id or invalid UTF-8 is rejected as a partial success.
//   - An address that cannot be bound is logged, and tried again every 5 s.
package intake
