# H120: goodput fell to zero under overload

**Problem.** The proxy forwarded every call. At twice a service's capacity its queue grew until each call outlasted its client, and the service, which finishes abandoned work,
did nothing useful. A fixed limit cures that, but nobody can configure 1,800 of them, and the right one depends on the number of proxies.

**What makes it hard** is what must not be shed. A hold, a paused host, a dependency that has moved across the link, a burst and long polls all raise latency and concurrency.
So `internal/proxy/overload` separates three decisions. It *limits* early, which only moves the queue into the proxy. It *sheds* late, on evidence of harm. And it does neither
while the service has recently answered as many calls as now arrive, unless clients give up.

## The two controllers

Both used the same detection and queue. Commit 0e05c9b has both (`go test ./internal/proxy/overload -gradient`).

- **Queue delay:** limit = throughput × target latency + 2. The target comes from a probe that all proxies make at the same instants of the wall clock.
- **Latency gradient:** the limit is scaled by the ratio of a long-term mean latency to the current one, plus its square root.

Simulation: one FIFO service of 1,000 calls/s, 60 s of overload, first seed. Goodput, and p99 of the last 10 s:

| Scenario | Queue delay | Gradient |
|---|---|---|
| 2x, 10 ms service | 100%, 147 ms | 100%, 380 ms |
| 4x, 4 proxies | 100%, 152 ms | 100%, 480 ms |
| 4x, 50 proxies | 93%, 203 ms | 93%, 249 ms |
| A second proxy starts during the overload | 100%, 155 ms | 100%, 621 ms |
| 2x, 200 ms service | 97%, 744 ms | 98%, 1,110 ms |
| 2x, 2 s service | 92%, 7 s | 48%, 7 s |

The gradient's mean learns the queue that it has itself allowed, so its latency drifts upward for as long as the overload lasts.

Real processes: `bench/http -overloads 2,4 -duration 15s`, with `-proxies 4` and `-grpc`. Open loop, 1 s timeout, 10 workers of 10 ms, each proxy on one core, loopback, three runs on an idle machine. Ranges of goodput, and of the critical calls that succeeded:

| | Queue delay | Gradient | cc449ca | HAProxy, limit 64 |
|---|---|---|---|---|
| 2x | 99%; 100% | 99%; 100% | 13%; 6 to 7% | 100%; 50 to 51% |
| 4x | 98 to 100%; 98 to 100% | 98 to 100%; 99 to 100% | 7 to 8%; 2% | 100%; 25 to 27% |
| 2x, 4 proxies | 99%; 100% | 99%; 100% | 13%; 6 to 7% | 100%; 50 to 51% |
| 4x, 4 proxies | 97 to 98%; 96 to 97% | 91 to 96%; 89 to 92% | 8%; 2% | 100%; 24 to 26% |
| gRPC, 2x and 4x | 99 to 100%; 100% | 99 to 100%; 100% | 9 to 14%; 2 to 7% | 100%; 25 to 51% |
| Normal after the load drops | at most 0.1 s | at most 0.2 s | not within 4 s | 0.1 s; 0.5 to 0.6 s with 4 proxies |
| MiB before, halfway and at the end, 4x | 74, 135 to 161, 105 to 155 | 73, 132 to 189, 107 to 175 | 63, 239 to 376, 248 to 269 | 39, 50, 50 |

HAProxy had no priority classes configured. Queue delay was kept.

**Costs.** Tolerating a burst means that the first second or two of a real overload are slow: p99 over the 15 s was 580 to 940 ms, against 170 ms with HAProxy's limit and 100 ms queue, and up to 1% of the calls timed out.
Memory rises once, by the queued calls and their connections, and then stays flat. Every call takes one more mutex twice.

## What failed on the way

| First attempt | Failure | Change |
|---|---|---|
| A queue is recognized by rising latency with little spread | Long polls passed that by chance as they started, and 97% were shed | Count the open calls that later ones have overtaken |
| Only admitted calls close a window | With the queue's wait at the clients' timeout, no call ended normally, and goodput stayed at 3% | Clients that leave the queue count at once |
| Each proxy's probe lasts 100 ms from its own first call | A starved proxy probed after the others had refilled the queue; ten proxies raised each other's targets to 850 ms | Probes end by the wall clock, and raise a target only after lost throughput |
| The first probe may raise the target | It timed the backlog from before the limit, and other proxies then shed critical calls | Windows with that backlog do not count |
| The usual latency is updated every 50 ms | For a 2 s service it rose as fast as the queue, and nothing was limited | Updates slow down with latency, and stop while latency keeps rising |
| Windows of 10 calls | 50 proxies noticed so late that goodput was 89% | 6 calls |

## The first version shed calls that the service could have answered

A model that tested 0e05c9b used services of unlimited concurrency, in the simulation and in a lab. With a dependency that slowed from 50 to 500 ms over 3 s, half of the calls got 503. So did up to 8,300 calls after
a fivefold step of both load and latency, which is what a cutover does. One hung operation starved the healthy ones beside it. Our own scenarios had only clean steps, with little variance. The common cause: rising latency was
taken for a queue, and that was never tested. Now:

- A new limit is a **trial**. Nothing is shed until latency has fallen under it, and it ends if latency stays steady for 3 s. Ending it after 300 ms made ten proxies release their queues in turn, and goodput fell to 5%.
- A limit needs 1.4 times the peak rate, a plateau of the answers, and twice the target latency. Requiring the plateau in two windows removed most false trials, but ten proxies then noticed real overloads too late.
- Clients that give up start a limit only after a rise, or above the peak rate. A hold and a hung dependency have neither.
- An operation that keeps its usual latency is exempt. Without a memory of having been queued, a 200 ms service alternated between exempt and limited, at 80% goodput.

Of the tester's 17 scenarios, with 1 and 4 proxies and 8 seeds (272 runs), one still shed (65 calls), and eight lost 77 to 530 of about 20,000 calls to timeouts during a trial. Goodput at 1.2x fell from 100% to 96%, since
clients' timeouts now start that limit. With critical calls at a proxy of their own, 2 of 10 seeds lose 7% of them in the first seconds. The tables above are of 0e05c9b.

## Random scenarios, with and without the limiter

The same model then drew 120 scenarios of each kind. Holds lost nothing, overloads had 3.1 times the good calls and losses of capacity 1.7 times, and none of those was harmed. Two kinds were:

- **Bursts** that clients would have waited out were shed once 2 s of work were queued: up to 28% of the calls. Without a client that gives up, nothing shows a deadline, so that rule is now a full queue or a wait of 10 s.
  The worst burst now loses 6%, to timeouts.
- **A jump of load (2 to 5 times) and latency (5 to 9 times)** at an unlimited service. Requiring the latency to grow 1.7-fold *within* the rise ended the shedding. 6 of 120 still lose over 1% to timeouts during the trial, one of them 41%. That is H121.

| Tried for H121 | Result |
|---|---|
| End a trial once answers keep up with arrivals | Cured one scenario. Ten proxies ended real trials by chance, and goodput fell to 22%. |
| A constant limit during the trial | Worst loss 9%. With a proxy that had not started a limit, the queue did not drain, and goodput fell to 9% in one seed. |
| Let that limit fall to a half, or a quarter | 18% and 41%; only the quarter kept every real overload's goodput near 90%, and was kept |

While latency is still climbing, the two cases produce the same observations. Only the experiment separates them, and it costs calls.

## The caution cost the goodput at 4x, which the simulation did not show

With real processes, 0e9a2a5 had 99% at 2x, but at 4x only 12, 96 and 97% with one proxy, and 21, 75 and 89% with four. gRPC kept 97 to 100%. A trace showed a limit that started with 0.95 s of work in the service, and 4,000 calls
timing out in the queue before the trial ended. Each HTTP/1.1 timeout is a new connection, so the likely cause is a saturated proxy, whose own delay kept the trial from succeeding. The simulation has no such cost.

Shedding now starts as soon as more calls time out in the queue than are answered, and one noisy window no longer restarts the measure of growth. At 4x on a busy host, goodput was then 98 to 100% with one proxy (f6c6860) and 98 to 99% with
four (6d7a193), in three runs each. The cost is in H121: 7 of 120 unlimited scenarios lose over 1%, the worst 33%, and these calls are now shed rather than timed out. The tester also found a burst that filled the queue and lost 18%.

The final build (9709487) on an idle machine, with eight benchmarks side by side, still misses 90% in some runs. Goodput over the 15 s:

| | 2x | 4x |
|---|---|---|
| One proxy | 99, 99, 99% | 61, 94, 95, 96, 98, 98% |
| Four proxies on one core | 78, 99, 99% | 57, 83, 85, 89, 90, 92% |
| gRPC | 99, 99, 99% | 99, 99, 100% |

Every run was normal within 0.1 s of the end of the overload. Memory at 4x with one proxy ended at 148 to 301 MiB. The likely loss is at the start: at 4x, each 100 ms of detection adds 300 ms to the service's backlog, which must then drain. That is H122.

A saturated proxy served 15,100 to 15,600 requests per CPU second, against 16,100 to 17,700 at cc449ca: 6 to 12% fewer. That compares whole builds; the limiter's share was not isolated.

## Limits

- A proxy that has never seen an operation answered cannot tell its collapse from long polls, and leaves it unlimited. So does one whose limit has brought no answer for 15 s.
- A service that loses capacity under constant load is limited only once its clients give up. After a sudden loss of three quarters or more at a low rate, which looks like a hung dependency, it may not be limited at all.
- Latency ends at the response headers. A service that sends them before it does the work is not protected.
- With many proxies, each needs a second or two to notice, in which the service's own queue grows. Critical calls wait in that too.
- Shed calls are not retried or spilled, so the existing retry budget needed no change. The descriptor budget needs no counter: a new socket has the lowest free number.

## Second design: measure the backlog (H121, H122)

The detector above looked for a *shape*: three windows of rising latency, growth within the rise, and a plateau. A ramp of latency has that shape, and a proxy with few calls needs a second to see it.
A harsher generator (`go test ./internal/proxy/overload -run FewRandom -scenarios 480 -v`) showed how often. Its slowdowns have 2 to 5 times the load, 3 to 10 times the latency, and timeouts from 1.15 times the new p98.

A limit now starts on a *quantity*. If calls are answered in order, those that were open when a call started were answered during its latency, and those that are open at its end arrived during it. A few answers thus give
the throughput, the arrival rate and the time to answer all open calls. That backlog must be 20 times the usual latency, and the throughput at least the usual one, since load alone lowers none. A ramp that ends at tenfold latency rarely gets there.

| Of 480 scenarios; the worst loss | Before | After |
|---|---|---|
| Slowdowns that lose over 1% of their calls to the limiter | 120; 47% | 6; 16% |
| Bursts that do | 32; 41% | 2; 12% |
| Overloads of 2x and 4x with under 90% goodput in the first 15 s (5 to 100 ms, 1 to 50 proxies) | 65; 47% | 2; 15% |

| Change | Its own effect, in 240 scenarios |
|---|---|
| The backlog as the trigger | Harmed slowdowns from 60 to 10; the worst overload at 50 proxies from 41% goodput to 80% |
| A queue of 10,240 calls instead of 4,096, which all services share | Harmed bursts from 17 to 0 |
| A very slow answer ends an operation's exemption at once. It took 15 answers, in which the "limited" proxy still sent every call. | Overloads under 90% from 10 to 1. This was much of H122, and no detector could have cured it. |
| A trial is judged on calls that started under the limit, which must outnumber the slower ones. It ends early if the backlog drains sooner than a queue would. After it, a new one needs 8 times its latency. | The worst slowdown from 60% to 16%. A falsely confirmed limit had fallen to 2 and stayed. |

| Lost | Why |
|---|---|
| A trial that ends by the clock | Proxies whose trials ended just before the backlog drained stayed unlimited, and starved the others: 81 to 88% goodput. Each new maximum or minimum of the latency now extends it. |
| Ending it at any early drain | With 50 proxies, a late one sees the effect of the others' limits: 35 of 240 overloads failed. The margin now grows as the calls get fewer. |
| A queue as long as the listener's limit, and no shedding after a wait of 10 s | A model that tested it found that clients with a timeout of 60 s then filled the listener, and 70% of another service's critical calls were refused |
| Requiring 15% more than the usual throughput | Overloads from 80% load were noticed late, and 11 of 480 failed instead of 4 |
| A short pause of all calls as an experiment (reasoned only) | At 4x, an experiment at time s has its result at 4s, which is too late unless it starts before there is any sign of a queue |

**What is left (H121).** A ramp that is steep enough produces exactly the observations of a queue until it ends, so some threshold must misjudge it. Of the six, all have 4 or 10 proxies and a latency that grows about sevenfold or more within a second.
The cost of the higher threshold is a later start for slow services: at 4x, one of 90 ms with a 1 s timeout keeps about 85% over the first 15 s.

With real processes (`bench/http -overloads 2,4 -duration 15s`), in three alternating runs on an idle machine with four benchmarks side by side:

| Goodput; critical calls; MiB at the end, from about 72 | Before | After |
|---|---|---|
| 2x | 99%; 100%; 111 to 123 | 98 to 99%; 100%; 101 to 115 |
| 4x | 95 to 96%; 94 to 96%; 177 to 194 | 98 to 100%; 100%; 117 to 118 |
| 4x, 4 proxies | 87 to 92%; 86 to 92%; 101 to 110 | 99%; 100%; 94 to 95 |
| 4x, gRPC | 98 to 100%; 99 to 100%; 94 to 95 | 98 to 100%; 100%; 97 to 99 |

Every run was normal within 0.1 s. **Memory is not flat.** Until the first client gives up, an overload looks like a burst, so about 4,000 calls wait, each with its connection and goroutine. A second after shedding starts,
the proxy now returns their memory to the system, and halfway through the 4x runs it still had 137 to 140 MiB. Only shedding before any client has given up would avoid the rise, and that is what harmed bursts.
