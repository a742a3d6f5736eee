// Package pacing keeps bulk traffic from delaying anything else on a link that siteshift shares with
// others and cannot configure. Control messages, requests and the WAL of a handoff that does not lag are never
// delayed. When probes show a queue on the link, each agent's Pacer slows seeding, then WAL, and last a lagging handoff. An
// Allocator on the leading control node shares a site's seeding budget among the agents, and admits
// copies and handoffs.
//
// Each agent keeps one probe connection to an agent of the other site. It measures the round trip 4 times a second, and up to 400
// times while it is delaying a write. The queue delay is the lowest round trip of about 10 ms, minus the lowest of the last 30 s,
// minus an allowance for jitter. Above its target, a class lowers its rate by 4% to 50% each round trip. Below it, the rate grows
// by 0.2% to 5%. A class keeps a tenth of its limit until the queue delay has been 10 ms for 300 ms, and then at least 1 Mbit/s.
// A lagging handoff yields at 4 to 8 ms, and those with the least WAL go first.
//
// A copy makes up for up to 2 s of stalls at 1.25 times its share. The Allocator keeps nothing but the latest reports, and always
// admits one handoff. An agent that no control node has answered for 3 s uses seeding_budget divided by the site's number of
// agents, and the leader keeps that share free for it.
package pacing
