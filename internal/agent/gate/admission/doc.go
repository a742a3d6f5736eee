// Package admission decides when the transactions of one server start. It bounds the requests that the server works on, since
// hundreds at once lengthen the time for which each holds its locks, and lower the throughput for good. The others wait in one queue,
// oldest first, except that the sessions with quick requests get a bounded lead. Under overload, and only then, a request expires that cannot start by its deadline. The package has no clock, goroutine or I/O.
//
// The queue cannot deadlock, and delays long queries and lock waits only briefly:
//   - Only the start of a transaction waits. Its further requests count as running, but pass at once.
//   - A request stops counting after Policy.SlowDuration, so Policy.BaseLimit requests start in each such time whatever the others wait for.
//     Only those that still compute then are limited further, and a session's transaction after such a one waits for its turn among them.
//   - The limit doubles for as long as requests wait while cores are idle, or while that leaves their latency unchanged.
//
// The caller serializes all calls, and calls Tick every TickInterval for as long as NeedsTicks.
//
// For PostgreSQL, the base limit is 16 requests for each core, or a quarter of that if they only compute. A
// request stops counting after 250 ms. Of those that still compute then, about four run for each core. From eight of them for each core, a request counts for 2 s. A transaction that waits
// for its turn among them is refused only if queue_timeout is set. That wait does not count toward the timeout of a hold. The lead of a quick session
// is at most 0.5 s. A Redis gets 64 commands, not counting blocking ones, or as many as it answers in 20 ms. After a hold, the
// same limit applies until it is no longer reached, or for a minute, and delays no request beyond 2 s.
package admission
