// Package pacing keeps bulk traffic from delaying anything else on a link that siteshift shares with
// others and cannot configure. Control messages, requests and the WAL of a handoff that does not lag are never
// delayed. When probes show a queue on the link, each agent's Pacer slows seeding, then WAL, and last a lagging handoff. An
// Allocator on the leading control node shares a site's seeding budget among the agents, and admits
// copies and handoffs.
package pacing
