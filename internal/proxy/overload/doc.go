// Package overload decides which calls a proxy sends to a service that cannot answer them all. It performs no I/O and
// reads no clock. The caller serializes the methods of a Limiter, ends each ticket that is not shed with Finish, and calls
// Advance every TickInterval while calls are queued.
//
// A Limiter has three modes, and needs new evidence for each step:
//
//   - Unlimited. Every call starts at once.
//   - Queueing. Calls beyond an adaptive concurrency limit wait in the proxy, where they cost the service nothing. It starts when
//     the open calls, answered in order at the measured throughput, are a backlog of many times the usual latency that still grows, or when
//     clients give up after such a rise. A hold and a slower service show neither. It ends if the limit does not lower the latency.
//   - Shedding. A call that has waited briefly is refused. It starts when clients give up
//     while the service stays saturated under a proven limit, more calls time out in the queue than are answered, or the queue is full or very old.
//
// The limit keeps the lower quartile of the latency at a target. Critical calls have a limit of their own with twice that
// target, so they also displace the ordinary calls of other proxies. The target follows the latency without a queue, which
// one proxy cannot measure while others fill the queue. All therefore probe it at the same instants of the wall clock.
//
// Operations that keep their usual latency, or that often wait for long as long polls do, are neither measured nor limited.
// A call ends at its response headers, unless its operation usually sends those before it does the work.
//
// Queueing starts at a backlog of 20 times the usual latency (0.5 to 10 s) with 40% more arrivals. Shedding refuses an ordinary
// call after half of the target, and a critical one after over 2 s. The limit on queued critical calls applies to each service
// apart.
package overload
