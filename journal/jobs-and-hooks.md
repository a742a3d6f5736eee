# One active site, and hooks across leaders

## Jobs

A cron job or consumer must run at one site, also with the link cut. Three designs were weighed, and the last was built.

| Signal | Problem |
|---|---|
| The batch's weight in the proxy's snapshot | Each site may lower its own weight during a cut, so both would run. A paused proxy answers from an old snapshot. |
| The owner of a resource, with its epoch | Safe and independent of the control nodes, but a batch need not have a resource, and the epoch also rises on every failover |
| **A grant in the migration state, read under a lease** | Depends on the site's control nodes, and leaves a gap of 1.25 leases |

The grant moves by revoke, confirm, wait, grant. The confirmation needed no new message: each site already reports the version of
the state that it has stored. Every signal is a linearizable read, so no lease starts after that. The proxy caches nothing and
the reader counts the lease from its own request, so no process between them can stretch it.

The simulation requires that two sites never hold a lease together, under cuts, leader crashes and clock offsets. On the lab, a
consumer that ignores SIGTERM, behind a paused proxy, stopped before the other site started.

`Pdeathsig` would end only the direct child of a killed wrapper, and most jobs are shell scripts. The process group's leader is
instead a small shell that kills the group when its pipe from the parent closes.

## Hooks

Exactly-once is not available for an outside effect. A call is stored before it starts, and its timeout counts from that write.
A new leader waits out the timeout before it repeats or undoes the call, so two calls of a batch do not overlap, and a leader that
wakes from a pause finds its deadline passed. The cost is a delay of one timeout after a change of leader.

Undos belong to the batch and not to the rollback: the leader undoes whatever is applied above the current weight. That one rule
covers failed hooks, preempted advances, rollbacks accepted during a cut, and undos that outlast their command. Running undos before
the routing, so that they could scale the source site up, was rejected: a rollback is applied at each site separately within
milliseconds, and must not depend on the home site's leader.
