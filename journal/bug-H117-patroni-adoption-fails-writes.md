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
