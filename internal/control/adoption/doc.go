// Package adoption runs the operator's commands that take over a resource, close its direct access and
// give it back. A control node asks every agent of the resource, checks their answers against each
// other, and orders the steps. It keeps no state: each command continues from what the agents report.
//
// An adoption attaches to the running servers, switches or copies the standbys, enables the quorum, and last writes the
// ownership record. The quorum is enabled once both standbys of the site are within 250 ms, or at the first if the primary
// already had one. Before the record exists, no failure makes an agent stop the primary, and a detach undoes the adoption.
// Besides the cases in docs/operations/adoption.md, an adoption is declined for:
//
//   - Two primaries, an unsupported version or block size, or an unreachable replication port.
//   - A certificate or key that is missing, or is a symbolic link in the data directory.
//   - A systemd unit that restarts the server or starts it at boot, if its main process is the server or the server's
//     parent, or if it has none; and supervisord, runit or s6 as the parent.
//   - A standby or a stopped server whose WAL differs from the primary's on one timeline, or is on a later timeline.
//   - A primary with synchronous_standby_names whose running standbys are all at the other site, since its commits would
//     wait for a whole copy.
//   - No running primary, and a stopped server that is a standby, or has unlogged rows, wal_level=minimal or linked
//     configuration files. Otherwise the agents start a single stopped server.
//   - An agent that has missed a detach, or has joined since. A repeated detach resolves that.
//   - A Redis with data whose detached primary is stopped, while another replica runs as a primary.
//   - A logical subscription whose connection string the agent cannot parse.
//
// A running standby with a recovery target needs --allow-restart.
//
// A detach marks the record first, so that no agent that misses the rest can be elected. A transaction that begins between
// its check and the primary's restart has 5 minutes. A closed site's unreachable agents do not fail it.
//
// While a resource is unmanaged, proxies reach a primary at the source site or, after a detach, at the site that owned it.
// Of two primaries, the one that was promoted from the other is served, or else one that already has sessions, or neither.
// A primary that has no standby and was not promoted is served only if it is the site's first replica in the inventory, or
// the detached primary.
package adoption
