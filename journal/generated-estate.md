# Migrating a generated estate on many machines

The lab has 23 services and 4 databases. The target is 1,800 and 320 at 60,000 requests/s. [Its figures](scale-figures-at-cc449ca.md) and [the second run at full size](full-size-run.md) have entries of their own.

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
| Full | A service host with 40% steal time was ejected over 3,000 times and readmitted each time. Calls through it queued for up to 20 s, and 0.15% of the requests failed without a fault. The 90th percentile of the stall was 660 ms. | Instances and peers are chosen by [open calls and latency](fleet-cost.md) |
| Full | About 100 simultaneous `status` commands saturated the control nodes | Open |
| Tenth, 08bfc42 | Route queries of idle sessions took a core of each proxy after a move | See [fleet-cost.md](fleet-cost.md) |
| Tenth, 08bfc42 | With the default latency limits, the watch rolled the checkout back without a fault; the machines differ in speed by up to a factor of 2 | Later runs allow twice the latency plus 200 ms |
| Full, 258b31a | One of 145 new machines lost its network, and was replaced under load with a new token and 24 copies. Seeding ended meanwhile. | |
| Full, 258b31a | The run finished. One data host had 37% to 58% steal time from the start, and still received primaries. The analysis failed on it twice. | Open: let the placement of primaries use a host's latency |
| Tenth, aff5d56 | With the default analysis and no fault, every command passed at once. A hold group of 10 databases on three hosts held for 0.47 to 0.82 s, against 0.24 to 0.38 s in the batch before. A host with 35% to 40% steal time raised the mean latency from 30 to 290 ms for 12 s, without a false rollback. | Open: the stall of large hold groups |

## Earlier runs

They measured a stall only until 0.5 s after its command, with databases of 32 MiB. The full-size one skipped the analysis, had a plan that a script
had merged, and ended after 272 databases.

| | A tenth | A quarter | Full, c3bf115 |
|---|---|---|---|
| Data hosts; service hosts, at each site | 5; 4 | 12; 10 | 44; 40 |
| Requests/s | 5,983 | 14,992 | 60,003 |
| Lost, doubled or stale answers | 0 in 2.3 million | 0 in 4.4 million | 0 in 25.3 million |
| Failed requests before the first fault | 0 | 0 | 30,069 |
| Stall: median; p99; over 5 s | 188; 505 ms; 0 of 39 | 216; 856 ms; 0 of 80 | 253 ms; 9.0 s; 8 of 419 |
| Checkout p99 before the move; added in the worst state | 596; 222 ms | 514; 22 ms | 3.1; 12 s |
| Cores for 10,000 requests/s: proxies; agents | 12.0; 15.2 | 10.2; 13.2 | 9.4; 10.4 |

## What was wrong

- The first guess was 4 ms of processor time a request. It was 9 to 10 ms, of which siteshift took 2 to 3.
- The first check of P4 added up only the times in which a database took no write from any client, and passed the 18 s stall. It now also
  limits each single probe when there is no fault.
- A probe's two connections carry its 50 writes a second only while a write takes under 40 ms. Beyond that, its stall is the length of a queue that grows
  with the window. The full-size run's 31 probes over 5 s were such queues: no pause between two of their completions exceeded 0.9 s. The probe was left as it is, so the
  run counts as failed. One with a connection for each write in flight would tell a hold from a slow host. In 14 cases the queue was longest 10 s after
  the command had ended, and in 11 it was over 5 s long when the command began, left by the previous cutover. None of the 108 stalls whose hosts all had under 10% steal time exceeded 2.4 s.
- The first check of P5 reported two violations for one client of 974. Its clock was about 80 ms behind, so it saw the next advance before that
  had started. The check now stops 250 ms earlier.
- The baseline of the checkout is taken while north carries all the load and the seeding, so most later states are faster than it. A test of
  +2 RTT needs quieter machines, or the lab's alternation of the RTT.
