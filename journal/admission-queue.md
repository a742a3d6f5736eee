# The admission queue

## Problem

The gate limited the running requests only for the backlog of a hold ([session-backlog.md](session-backlog.md)), and let any request that was 2 s old pass. At other times a thousand sessions
could all be inside the server. Each then holds its locks for longer, and the throughput falls just when it is needed. At 80% of the capacity, a preparation alone made clients
wait for 89 s. Nothing shed load.

## Design

`gate/admission` is a pure queue that is always on. It replaces `backlog.go`, and the gate's own captures wait in it behind every request.

| Rule | Reason |
|---|---|
| 16 running requests for each core, and at least 64 | The figures of the earlier backlog |
| Only the start of a transaction waits, but every unanswered request counts | `BEGIN` is answered at once, so counting only that would limit nothing. A lock's holder never waits. |
| A request stops counting after 250 ms | No deadlock, whatever the running requests wait for |
| The limit is at least the replies of 20 ms | A quick server would pay a goroutine switch for each request |
| It doubles while a quarter of the allowed cores is idle | Bursts of long queries start within about 0.2 s. `/proc/loadavg`, used before, ignores a cpuset. |
| It doubles while the latency stays below 1.4 times its baseline | See below |
| A request is refused only after two windows of 0.5 s with a standing queue, mostly short requests, no idle core, and a probe that raised the latency | Bursts, lock waits and long queries meet one of these conditions at most briefly |
| Under overload, one that cannot start in time is refused on arrival | It needs no goroutine switch, and frees its session |

**The default timeout is 4.8 s.** Two hundred sessions with a queue inside the client and two hundred workers of a batch job send the same bytes. A short default would bound the
former's waits and fail the latter, such as `pgbench -c 200`. So the default protects the throughput, and hardly ever refuses. Only the operator knows whether `queue_timeout` can be short.

**A refusal** is `40001`, which frameworks retry on the same connection. `BEGIN` never fails: a script that ignored that error would commit its statements one by one, and pgx closes the
connection. The first statement after it is replaced with one that fails in the server. Only a whole round trip with nothing behind it is refused. A Redis loses no throughput to
concurrency, so it has a limit only with a `queue_timeout`.

## Results

`bench/overload` ran alternately, with PostgreSQL 15, fsync on, and open-loop TPC-B for 6 s at each load. The owner's three replicas shared two cores. The capacity is that of 64 sessions just before
each load. It ranged from 2,200 to 5,700 a second, since the host was busy with other tests, so only large differences mean anything. Each figure is one run.

| Sessions | Build | Goodput at 120%, in % of the capacity | At 200% | p99 at 80%, ms | At 120%, s | At 200%, s |
|---|---|---|---|---|---|---|
| 1,000 | cc449ca | 85, 82, 74 | 72, 82, 88 | 47, 187, 102 | 5.1, 5.4, 5.5 | 6.6, 6.6, 6.2 |
| 1,000 | The queue | 99, 80, 91 | 84, 69, 102 | 69, **1,275**, 66 | 2.7, 4.3, 3.2 | 6.1, 6.4, 5.5 |
| 1,000 | With a timeout of 50 ms | 94, 93 | 84, 90 | 423, 169 | 1.9, 0.7 | 2.2, 4.1 |
| 200 | cc449ca | 93, 103 | 104, 103 | 67, 84 | 2.6, 2.1 | 4.6, 4.5 |
| 200 | The queue | 90, 115 | 105, 112 | 74, 39 | 3.0, 1.6 | 4.3, 4.6 |
| 200 | With a timeout of 50 ms | 98, 87 | 125, 103 | 283, 69 | 2.5, 2.7 | 4.2, 4.7 |

The mean goodput under overload with 1,000 sessions rose from 80% to 88%, which is within the noise. **Goodput at capacity is not shown.** Without refusals the waits grow for as long as the overload lasts.
A timeout of 50 ms refused 280 to 4,900 writes a second under overload, but also 2 and 228 at 80%. With 200 sessions the gate's queue stays shorter than that, so it refused almost nothing.
No run failed over under its load. In two of cc449ca's, the final check lost its connection after the sessions had closed.

Earlier builds of the queue had failovers of all of a host's resources in two runs on saturated cores. The one whose logs were read had them at about the end of the load.

## What failed

- **Idle cores alone.** A model tester ran 250 sessions of `pg_sleep(0.15)` on a host that other work kept busy: 635 and 1,052 a second, against 1,620 directly, and refusals would have followed.
  The server's own processor time would not help a server that has both kinds of request. With the probe and no idle core, the rate was 330, 763 and then over 1,500 in successive seconds.
  Sleeps of 0.3 s and of random length reached the direct rate within 4 s. Those of 0.02 s reached 7,100 to 9,900 of 12,000, on four saturated cores that also ran the proxy and the gate.
- **A cancel request for a queued query was lost,** which the same tester found. The query now fails with `57014`, unless it is of a kind that is never refused.
- **A limit of 256.** In one run each, the goodput at 120% and 200% was 88% and 76% of the capacity. Without a limit it was 86% and 72%, and with 64 it was 91% and 115%.
- **pgx's statement cache** drops a statement after any error, so each refusal cost a Close, a Parse and new plans. With all three replicas on one core, the goodput at 200% with a timeout
  of 50 ms fell to between 17% and 43% of the capacity. The benchmark now prepares explicitly. Classifying each refused statement with the lexer took another 9% of that core, and now reads one token.
- **The first simulated server** lost throughput in inverse proportion beyond 100 requests. Requests that slept for 200 ms first then woke together after the limit had grown, and it never recovered.
  It would collapse without a queue too, and real servers lost about 30% at 1,000, so the model is now milder. The queue cannot rescue a server whose requests all take over 250 ms.

## Not done

- The refill of a cache and the deferral of long transactions keep their own rules, which concern keys and kinds of transaction rather than room in the server. They share only the session's one wait path.
- Requests that need over 15 ms of a processor each take over 250 ms at the limit, so they stop counting, and the limit bounds little. With other load on the same cores, a model tester
  lost the host's leases under 250 such sessions, as with cc449ca.
- A cgroup's quota looks like idle cores, so such a server gets no limit. Redis was tested, but not measured.
- With all three replicas on one core of a busy host, the goodput at 120% and 200% with 1,000 sessions was 70% to 83% of the capacity in three runs. cc449ca had 71% to 106% in two, and
  collapsed to 5% with failovers in a third. There the queue shows no gain short of a collapse.

## Expensive requests (T34)

A request stopped counting after 250 ms, so 64 more started in each such time. Queries of 20 ms of CPU time then all ran at once, and the agent had one share of the processors in 250.

| Option | Outcome |
|---|---|
| Let slow requests count while the server has runnable processes | Rejected on paper. Sixty-four reports would block every checkout, and sleeping requests would wait for computing ones. |
| Limit by the kind of the transaction | Rejected on paper. With an ORM every kind is `BEGIN`. |
| A lower priority for the server | Rejected on paper. It also yields to other programs, and cannot be raised again without a privilege. |
| Look at the request's own process when it turns slow, and make that session's next transaction take turns | Chosen. Each expensive request pays afterwards, so it bounds any mix, and sessions with short requests never wait for it. |

A quarter of the base limit may compute. A first wave beyond that lowers the ordinary limit, to no less than an eighth. A request older than 5 s only lowers the number beside it, so no report blocks the others for good.
In the simulation with 1,000 sessions, at most 256 run. Such a wait is ordinary for a batch job, so only an explicit `queue_timeout` refuses it. The first 5 s after a hold are not sampled, since every first request computes.
