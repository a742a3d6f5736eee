# Migrating a generated estate on many machines

The lab has 23 services and 4 databases. The target is 1,800 and 320 at 60,000 requests/s. [scale.md](../docs/scale.md) has the results.

## The harness

| Problem | Options | Choice |
|---|---|---|
| 25 million operations to check | One merged history needs a common clock and gigabytes of transfer | Each generator owns its keys and checks 2.5 million operations on its own host in about 10 s. It does not check reads across generators. |
| The planner's estates make tens of calls a request | 4 calls a read saturated 40 cores a site at 4,000 to 5,000 requests/s | Every edge stays, with its probability scaled to 2 calls a read |
| The median database gets 20 writes/s, too few to see a stall | Probes of every database all the time would add 32,000 writes/s | Probes during its cutover only |
| A cold start at the full rate opened every pool at once, and used up 20,000 file descriptors | | A ramp, and a limit on open requests |

## Bottlenecks, in the order in which they appeared

| Size | Finding | Change |
|---|---|---|
| Tenth | One host promoted 32 servers at once, and its leases lapsed. Each election restarted a server and cost a segment: epoch 58 and a full disk after 70 s. | Elections back off. The harness also spreads the first primaries, so the gain of the backoff alone is known only from the simulation. Both together: at most epoch 4. |
| Tenth | A follower site chose each primary by agent name, so one host in three would have got them all (from reading the code) | The first replica in the inventory is chosen |
| Tenth | Replicas that waited for a copy made their upstream inspect its host five times a second: 3 cores for 10 queued copies | The server is asked first |
| Tenth | The `hold` phase took 170 to 400 ms, and one handoff in four needed a second attempt | Sessions are transferred before the hold: 40 to 230 ms at a quarter of the size, most of it the wait for pinned calls |
| Tenth | With a trace window of 2 minutes, the control leader measured affinity every second, and used 0.7 cores | It pauses ten times as long as it measures: 0.4 cores at a quarter of the size |
| Quarter | With many proxies and instances, most pairs have under one call a second, and idle connections lasted 1 s (arithmetic) | The pool learns the instance's idle time. Not measured alone. |
| 999 machines, 643044c | Routing took 0.12 s. A database with over 1,000 sessions stalled for up to 18 s: sessions timed out after 5 s, and their new logins timed out too. | Open |
| Full, c3bf115 | One data host had no network for its first two minutes, which used up the time for the last 48 databases | |
| Full | A new plan after four kept batches had about 80 batches of one node. The running cut ignored ties to kept batches and went negative, which rewarded every boundary. | The cut starts with those ties. Confirmed by a unit test, not on that sample. |
| Full | A service host with 40% steal time was ejected over 3,000 times and readmitted each time. Calls through it queued for up to 20 s, and 0.15% of the requests failed without a fault. The 90th percentile of the stall was 660 ms. | Open: choose instances and peers by their open calls |
| Full | About 100 simultaneous `status` commands saturated the control nodes | Open |

## What was wrong

- The first guess was 4 ms of processor time a request. It was 9 to 10 ms, of which siteshift took 2 to 3.
- The first check of P4 added up only the times in which a database took no write from any client, and passed the 18 s stall. It now also
  limits each single probe when there is no fault.
- The first check of P5 reported two violations for one client of 974. Its clock was about 80 ms behind, so it saw the next advance before that
  had started. The check now stops 250 ms earlier.
- The baseline of the checkout is taken while north carries all the load and the seeding, so most later states are faster than it. A test of
  +2 RTT needs quieter machines, or the lab's alternation of the RTT.
