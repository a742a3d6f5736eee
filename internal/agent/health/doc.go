// Package health decides whether a host is slow, and which of its primaries leave. It performs no I/O and reads no clock.
//
// A slow server proves nothing about its host: an overloaded database is as slow on any other, and a move only costs it
// its warm buffers. The model therefore never judges a server's speed. It compares what the hosts of one resource offer
// their servers, measured at the same time, with the servers' own load taken out. A host is slow only if a peer offers
// clearly more, so a site where all hosts are alike has no slow host, however busy it is. A primary leaves a slow host
// only while its callers wait, and only for a peer with room.
//
// A server that answers nothing is the concern of package liveness. See journal/host-health.md for the constants.
//
// Hosts are probed for 0.4 s at a time, while a primary's clients wait for 20 ms or send without a pause, or its host has no free
// core. A host is slow after three probes that show one of these, and stays so for 30 s:
//
//   - It has no free core within its cpuset and cgroup quota, and an uncontended peer offers its servers a third more cores.
//   - It loses a quarter of its time to the hypervisor, and a peer a quarter as much.
//   - It needs 20 ms to flush a block beside the log, which its servers' traffic does not explain, or 20 ms to reach its nearest
//     peer. The peer is four times as fast.
//
// A successor keeps 30% of its cores free, counting the moves under way. For callers that wait 0.5 s, a quarter free before the move suffices.
// A host that is not slow, but has had under a fifth of its cores free for eight probes, gives such a peer those delayed primaries
// that cause at most a third of its load. These moves terminate no transaction.
//
// Unless its callers wait for a second, a primary stays for a Cooldown after each new epoch, while its batch is between two
// stages, and until stolen time has lasted for a minute. One that has changed twice in a row stays for a quarter of its Cooldown in any case.
//
// A host moves four primaries at a time, and counts with at most half of its cores in placement. A disk or a network that turns slow as it
// recovers at a peer counts, for an hour, as overloaded by a primary.
package health
