# External resources

**Problem.** Brokers, Oracle and managed databases could move only in a stage hook. Nothing held their clients, nothing recorded an owner, and the order of fence and promotion was the user's problem.

**Not a resource kind.** A `ResourceKind` describes an engine that agents supervise, and about every reader of `resources` assumes replicas and ownership records. An external resource is therefore a TCP service with one more key.
It gets discovery, health checks, TLS and the tunnel between the sites unchanged. The cost: the planner prices it as a service, no affinity rule follows it, and `resource handoff` does not take it.

**State.** Owner, epoch and step are in the migration state, which both site stores hold. Each step is stored before its hook runs, by the mechanism of the stage hooks. Two steps also wait until the other site has the state:

- The fence waits for the hold to be mirrored, so that a site which takes the state by force knows that it must unfence.
- The promotion waits for the commit to be mirrored, so that such a site cannot undo it. A cut link at that instant stops writes until it heals, as for a release.

A writer that inherits an uncommitted handoff unfences at once, and again after the link has healed, since the former writer may have fenced later.

**Options that were rejected.**

| Option | Why not |
|---|---|
| One hook with the step as an argument | A script that ignores an unknown step exits with 0, and would pass for a fence |
| Follow the weight, as jobs do | A failing hook would hold the clients again at every retry, and adding the key to a moved batch would start a handoff. Only a command moves a resource, once in each direction. |
| Trust the restored state after both stores are lost | The undo of a handoff from the wrong owner unfences the old primary beside the new one. `check` is required, precedes every fence, and finds the owner again. |
| Wait for every proxy to close its connections | One silent proxy would use up the hold. The fence is the safety, so the wait is 200 to 600 ms. |
| Move them after the databases | A failed hook would then cost every database two holds. The reverse cost remains: a database that then declines, as for a long transaction, costs the external resource two holds. |

**A wrong guess.** Open connections were first closed as after a rollback, in a pause of 20 ms. A client that wrote every 20 ms never paused, and got about 40 read-only errors from the fenced server.
Now no request passes once the previous one is answered. With the example hook, connections were held for 345 and 443 ms on a saturated host.

**Tests.** The rollout model runs a broker with honest hooks that fails on two writers or a lost write. It is interrupted at every tick by a leader's death, a rollback, a cut link and a forced move, and runs 40 random schedules.
`test/external` moves a real MariaDB 10.11 with the example hook, with writers through both sites' proxies and directly at both servers.
