# A lease on the routes of external resources

**Problem (W73).** No gate stands in front of an external resource, and its fence stops only writes. A proxy that had missed the hold read from the former owner.
A proxy cannot tell an outage of the control nodes, in which it must keep serving, from a partition that hides a handoff.

| Option | Why it lost, by reading |
|---|---|
| A lease from the control nodes alone | An outage of the site store would stop all traffic of the resource. |
| No handoff without every proxy's acknowledgement | One dead proxy would block a rollback. |
| The proxy detects only its own pauses | It leaves a proxy that is cut off from the control nodes. |
| **A lease of 1.5 s, which other proxies renew while the control nodes are silent** | Chosen |

- A stream's message renews the lease only if it follows the previous one within 1.5 s. After a pause, a heartbeat from before the hold may still be in the socket, so that stream is replaced.
- After 0.7 s of silence the proxy asks up to three proxies of each site for their routes, and takes the newest. The first answers after a pause renew nothing, since those proxies may have been paused too.
- The answer of a sibling that has had no lease since its start renews nothing (W67).
- Each read from a client is checked after it has returned, so a pause between the check and the write affects only a request that is concurrent with the handoff.
- Without an acknowledgement from every proxy of the old owner's site, `promote` waits until 2 s after the start of the fence.

**Cost.** With a dead or paused proxy at that site, a handoff holds connections for at least 2.6 s. A proxy that reaches no control node and no other proxy serves no external resource until the source site is closed.

**Not covered.** Two proxies that reach each other, and neither a control node nor any other proxy that they ask. A proxy of release 8fd8432b has no lease.
