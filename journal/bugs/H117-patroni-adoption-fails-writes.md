# H117: the steps for adopting a Patroni cluster failed every write through HAProxy

**Found by** a model tester. HAProxy asks Patroni's REST API for the primary. Seven seconds after the advised stop of Patroni, it had no server left.

**Fix.** With `patroni_api`, each agent answers those health checks at the member's address. The semantics follow Patroni 3.0.2's `api.py`, plus the later `/quorum` paths.

## Who holds the address

Patroni exits if its bind fails, so an agent that simply took every free address would turn each restart of Patroni into an outage.

| Option | Result |
|---|---|
| Share the port with `SO_REUSEPORT` | Patroni does not set it. |
| Free the address at `detach` | The checks would fail from then until the operator starts Patroni. |
| Free it when the key leaves the inventory | The same gap, with one more step. |
| Watch for Patroni's process | Chosen. One scan of `/proc` every 50 ms serves all replicas of an agent. A process belongs to a replica if its configuration names that data directory. |

An adopted replica always holds the address. Any other holds it only while its server has a PID file, no Patroni runs for it, and `patroni.dynamic.json` is absent or says `pause: true`.
Without the last condition, the agent would answer 200 for a primary whose Patroni has crashed while the other members promote a standby, and HAProxy would write to both.
The same would follow a `patronictl resume` without the leader's member, so a primary that is not adopted also asks its site's other agents, and answers 503 if one has a primary.
An agent that it cannot reach does not count: otherwise one stopped agent would stop all writes. A managed primary needs its lease.

`/async` passes on every standby, and `/sync` on both voters of the owning site. With `ANY 1` neither is the synchronous one, and a strict reading would leave one of the two pools empty.

## Measured

On 3 shared cores, with Patroni 3.0.2, etcd, HAProxy and PostgreSQL 15, one connection wrote every 5 ms through an adoption, a hand-back and a second adoption (`TestServersThatWereStartedByHand/patroni`).
No write failed. A stop or start of Patroni fails a check now and then: Patroni stops answering before it closes its socket, and binds only after Python has loaded it.
With the call between the agents disabled, the test's last step did not pass.

**Cost.** A scan took 3 ms with 735 processes on a busy host, which is 6% of a core. It runs only while a server with `patroni_api` is neither adopted nor under an unpaused Patroni.
A process that runs for 5 s before it executes Patroni is not noticed, and that Patroni exits at its bind. Removing `patroni_api` frees the address then.

## One command each way

`adopt --stop-patroni` and `detach --start-patroni` keep no state. Each step looks at the member's process and `patroni.dynamic.json`, so a repeated command continues.

- The agent runs the member's own `patronictl`, with its environment and configuration. A call to the REST API would have needed its password, certificates and allowlist in the inventory.
  Only a process of the agent's user counts as a member, since its command line selects that program.
- `patronictl pause --wait` exits with 0 even if a member has not applied the pause (`ctl.py`), and such a member stops its server at SIGTERM. So the agent signals only a member whose state file shows the pause.
- Every other problem is checked before the pause, including a unit that would restart Patroni. The plan is made again after the stop, since the primary may have moved.
- A Patroni that the agent started as its child would have no service. The start is therefore a command in the inventory, which only an administrator can change.
- A hand-back starts no member unless the detached primary still runs as the primary.

In one run with three members, a mock of etcd and HAProxy at `inter 3s fall 3`, `adopt --all --stop-patroni` took 10.7 s, `detach --all --start-patroni` 13.4 s and a second adoption 10.1 s.
All 1,168 writes, each on a new connection, succeeded. Not tried: real systemd units, Patroni 4, and more than one resource in a command.

## Proxies that follow another manager

Clients could not move first, since a proxy served nothing before the adoption.

| Design, by reading | Result |
|---|---|
| The proxy connects to the server itself | Its sessions would be direct clients, which an adoption must close. |
| Each foreign primary records itself in the site store, with the next epoch | Changes the ownership protocol, needs a quorum to follow Patroni, and the two sites' epochs are unordered. |
| **The gate forwards in the last managed epoch, or 0, and says so in its answer to a route query** | Built. A proxy takes such a route unless it knows a later managed one, so a stale or replaced host cannot attract the sessions of a managed resource. |

- The role is checked on demand, so 320 unadopted resources without clients get no query. An open gate checks once a second, since a demotion need not close its sessions.
- My first rule closed every gate while two primaries were visible, as the health check does. A returning Redis is a primary until Sentinel reconfigures it, which would have cut off the real one. The gate in use now stays.
- A model tester then got wrong data from the first version, twice: the empty Redis that a package starts, at another replica's address, drew the proxies at the other site and whenever the real primary's
  agent was down. "No other primary answers" is no evidence. Now only the last owning site forwards, and an unused server counts neither as a candidate nor as a rival.
- The same tester lost 214 of 398 writes in `SENTINEL FAILOVER`, which leaves the old primary writable for 11 s: "the gate in use stays" was wrong there. Timelines and replication ids now say which of two primaries is the later.
- A third find was a standby that had restarted as a primary, with data, while the real primary's agent was down. A candidate now needs a standby, a promotion or the first position in the inventory.
  Redis keeps the former primary's id across such a restart too, so only a backlog from before the second id proves a promotion.
- My rule for the route of an unadopted resource also hid an election from one test's proxy, which then retried at the old gate every 20 ms. Its request was refused after 7.7 s on a saturated host: each attempt
  took its waiting time from the gate, without the time in transit. The proxy now keeps its own clock for a request of which nothing was consumed.
- An adoption could have drained the gate and moved the sessions as a handoff does, which closes long transactions. Instead `InheritSessions` counts every earlier epoch as the first managed one,
  and a proxy no longer abandons a gate whose own agent has a new epoch and still answers. The drivers keep the old epoch: Redis cursors are tagged with it, and a pool with both tags would restart a scan at every call.
- Replies skip the barrier until the node opens the gate, so that none fails for lack of a lease.

**Measured** once, on 6 shared cores: one connection that wrote every 5 ms through a proxy waited at most 145 ms across an adoption, 39 ms across a detach, and 199 ms across a second adoption, onboarding and a handoff.

**Limit.** Where the agent may not read PostgreSQL's memory, a session from before the adoption predates the definition log, and a handoff may have to close it.
