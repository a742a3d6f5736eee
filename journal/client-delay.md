# One measure of the clients' delay (T30)

## Problem

A cutover at 80% of the capacity made clients wait 18.7 s, and reported 1.5 s. `bench/peak` reproduced worse on cc449ca, with 1,000 sessions and two cores a
site: the preparation alone tipped the source into a backlog of **89 s**, and the result said 0.6 s and blamed the link.

The gate learned each session's interval from all round trips. Under saturation those follow the server's speed, so every session soon looked like a closed
loop. The meter also ran only around a handoff, so nothing knew that clients were behind when a command arrived.

## Options

| Option | Outcome |
|---|---|
| Freeze the total arrival rate, and integrate the deficit of completions | Rejected on paper. Closed-loop clients have a deficit and no queue, and with a schedule for each session the worst wait is several times the mean. |
| The mean pause, as the estimator of a Poisson rate | Rejected on paper. It is unbiased under saturation, but wrong for periodic clients and for pools. |
| Learn each session's interval from completed busy periods only | Chosen. A pause proves that the client's queue was empty, so the requests between two pauses are exactly those that became due. No backlog changes the estimate, and nothing has to be frozen. |

`internal/agent/demand` is a pure core. Its tests run a queueing simulation with Poisson, periodic and pooled schedules, and three kinds of closed loop.
With 20, 200 and 1,000 sessions at 80%, a hold of 0.5 s, and a target with 100%, 70% or 40% of the source's speed, the reported wait is 0.54 to 1.56 of the true
one. For closed loops it is within 5%. At 95% the range is 0.44 to 1.98.

## Wrong guesses

- **Any short pause shows a queue.** Exponential think times are short half of the time, and chains of them overstated a wait by 2.3. A wait is now passed on once the
  pauses have been too short for chance, with a threshold that grows with the number of sessions, or once 80% of all pauses are short.
- **A pause ends a busy period if it is 3/4 of the usual one.** A client whose rate had merely risen then never paused again, and counted as saturated. A pause of half
  the previous wait now suffices.
- **The sessions' idle share is the headroom.** With 1,000 sessions it is 0.98 at 95% of the capacity. The headroom now also counts the host's free cores.
- **A session's rate is its own.** A model tester ran a batch job on a pooled connection, whose statements of 25 ms followed a learned interval of 10 ms. Its estimate
  grew to 6 s while the true wait was 0.13 s, and every cutover was declined. A request that takes the usual time of its kind now causes no backlog, and decisions use
  the 90th percentile of the sessions or measured waits, never one session's estimate.

## Cost

Each round trip takes the meter's mutex twice. The key of a transaction, which needs a scan of its SQL, is computed for one in 32, and for all during a handoff or a
backlog. The effect on throughput was not measured by itself.

## Limits

- If demand rises above the capacity, its new rate is not observable. In the simulation a step from 50% to 120% gave 0.2 s against 3.3 s. The resource is then
  reported as saturated, which declines a cutover and fires the alert, and its delay is called a lower bound.
- A session that is idle for less than an eighth of its time, or under 5 ms on average, counts as closed loop.
- **Open (T30, narrowed).** A gate reads a request only when its process runs. With the primary's host on 0.6 cores and a usual pause of 16 ms, the agent's scheduling
  delay looked like the clients' pauses, and the delay read 0.03 to 0.3 s against a true 1 to 4 s. Subtracting a measured scheduling delay was rejected, since closed-loop
  clients with short think times would then have queues. Kernel receive timestamps would settle it. The test is
  `TestKnownBugAStarvedGateMissesTheQueueOfSessionsWithShortPauses`.

## A busy gate (T30, narrowed)

Traces of both gates under `bench/peak` (2 cores a site, 100 to 500 sessions) were replayed through the meter, and compared with the clients' own times. They showed four causes, not one.

| Cause | Evidence | Change |
|---|---|---|
| The gate's scheduling delay | Sessions that had a queue paused for 11.7 ms at the median and 21 ms at the 90th percentile. Less the shortest pause among 8 replies that left together, that is 0.05 and 3.4 ms. Cohorts of 16 and 32 gave 6.5 and 9.6 ms. | `cohort.go` |
| A stale interval | It averages 20 s. Seven seconds after a step from 60% to 90%, the estimated queues drained while the real ones grew. | `rate.go` scales all intervals by the last second of all sessions |
| The worst session is not the mean one | The worst wait was 2 to 4 times the median, since each session's queue is a random walk. | `hindsight.go` |
| The measurement ended too early | It counted as settled before the sessions had reached the new gate: 0.28 s against 3.8 s. | It awaits the replies of 100 ms, and an empty admission queue |

The reported share of the clients' worst wait, for the same four recorded cutovers with 200 sessions, whose waits were 1.5, 1.6, 6.2 and 1.6 s:

| Meter | Share |
|---|---|
| Before | 0.50, 0.58, 0.47, 0.41 |
| With cohorts, and the interval corrected in hindsight | 0.65, 0.61, 0.86, 0.60 |
| With the total rate (its 90th percentile of the long one rose from 1.7 to 3.6 s, against a true 4.2 s) | 0.65, 0.64, 0.86, 0.70 |
| With the random walk's excursion | 0.77, 0.74, 0.90, 0.75 |

Three cutovers with 100 sessions gave 0.52 to 0.76, and two with 500 gave 0.83 and 0.88. Kernel receive timestamps were not built: they miss the proxy's delay, and one connection carries all sessions.

**What went wrong on the way.**

- Subtracting the cohort's shortest pause from every session gives a fixed think time a queue. It applies only to sessions whose pauses usually exceed it (`Spread`).
- The total rate first took in the start of a hold, which hid the rise. It now lags by one interval.
- A closed loop that has paused once, as between a benchmark's logins and its run, was reported as 2 to 4 s behind, against a true 0.2 s. An interval now needs three ordinary pauses. That cleared the
  90th percentile, which decisions use, in all four traces. In two of them one session's estimate still reached 0.9 and 2.5 s.

**Limits.** Behind a gate that runs only every 40 ms or less often, periodic and pooled sessions with shorter pauses are still missed. Random think times far below the gate's delay (16 against 80 ms) are taken for a queue. With 1,000 pooled sessions at 95%, the simulation overstates 0.5 s by up to 2.3 times. A demand above the capacity
is still only a lower bound. A round trip costs the meter 0.2 µs on one thread, and 0.6 µs when four contend, so it keeps its one mutex.

## Closed loops behind a starved gate (T30, narrowed)

If the gate runs only every 80 ms, nearly every think time of 26 ms ends within one turn, and a closed loop sends the same bytes as a queue. The estimate then undid a cutover.

| Option | Outcome |
|---|---|
| Use the few pauses that last two turns | Rejected on paper. They are 7% at these figures and vanish with shorter think times, and a real scheduler gives a queue as many. |
| Time the pauses at the proxy | Not built. It needs a field in every request, and the proxy's host can be starved too. |
| Let no estimate decide an undo while the shared delay exceeds the session's usual pause | Chosen. A starved gate is a slow host, which [the host's own model](host-health.md) leaves. |

The simulation ran 24 to 1,000 sessions at scheduling periods of 0 to 400 ms, 44 cases for each kind of client, with a target of 40% of the speed:

| The estimate counts up to a shared delay of | Closed loops undone | Real queues undone |
|---|---|---|
| Any (before) | 16 | 42 |
| Twice the usual pause | 5 | 30 |
| 1.5 times | 3 | 29 |
| The usual pause (chosen) | 0 | 24 |

The queues that are no longer undone have usual pauses below the scheduling delay. The reported stall still includes the estimate, so it is still too high for such closed loops. None of this was run on real processes.

## A saturation that did not last

At 120% of the capacity, with 200 sessions on four cores, clients were 10 and 20 s behind, the meter read 14 to 650 ms, and both cutovers moved. Traces of the gate showed why. The estimated queue drains, because the
demand is unknown. One descheduling of the gate then gave each session a pause above an eighth of that estimate, which ended its busy period. Each such period taught the session a shorter usual pause, 38 to 26 ms in 16 s of one trace,
until it looked like a closed loop. Second, the waits that the gate saw were 14 to 25 ms, around the 20 ms from which a saturation counted.

`saturation.go` compares the pauses of each 250 ms with the sessions' usual ones. While they are under half of those, one pause of up to 1 s ends no busy period, and 10 ms suffice. It uses only sessions that have been idle for half of their time, with
16 ordinary pauses: the scheduling delay alone makes 200 closed-loop sessions look paced, and those must not stay saturated. In the replay of two real overloads, of 18 and 40 s, the saturation then lasted to the end; one sample of the second needed the lower threshold.
In a third, which followed the second within seconds and so began with a usual pause of 15 ms against a scheduling delay of 7, it was found in 14 of 15 samples, but began anew several times.

## The saturation detector was reverted

With c6bfd2bc, payments-db of the sample shop was declined for "no headroom" at its ordinary load: in two of three runs of `make bench` on an idle machine, with estimates of 2.5 and 2.8 s, and in two of three runs of CI's dashboard test.
The first of those was wrongly put down to a busy host. That commit is the only change that lengthens the estimate, since it keeps a busy period through pauses of up to 1 s; the mechanism was not traced further.
The declines at 95% and 120% above (longest waits 1.7 and 4.9 s) were measured with it, and no longer hold.

## Decisions need a measurement (C29)

The simulation had only uniform jitter. `unevenhost_test.go` makes up to half of the wake-ups late by up to 100 ms on average, and raises the commit time from 1 to 20 ms to 30 to 200 ms. None of its clients has a queue.
The figures are the hosts, of 100, on which a cutover would have been declined or postponed, for closed loops with a think time of 5 ms. Those for an undo were at most four lower.

| The estimate counts | 1 session | 4 | 16 | 64 |
|---|---|---|---|---|
| Always (8fd8432b) | 55 | 57 | 61 | 55 |
| If two thirds of the sessions have half their usual pause in their own busy period | 0 | 0 | 18 | 27 |
| **If the sum of all busy sessions' pauses is a third of the usual one** | 0 | 0 | 12 | 10 |

The second row selects its samples: the busy periods that last are those that have had no late wake-up yet. In the last row, every remaining host has had its lateness fall by over half just as its commits slowed.
Its clients then send the same bytes as those with a queue (`TestKnownBugManyClosedLoopsAreMisjudgedIfTheirLatenessHalvesAsTheServerSlows`).

Bounding the estimate by the time since the pauses ended changed no figure, and made the backlog of an outage of 4 s seem to grow. A sum over all sessions, busy or not, lets idle readers hide the queue of the writers.

**The cost** is at a starved gate. With 32 to 1,000 Poisson or pooled sessions, a target of 40% of the speed, and a gate that runs every 0 to 150 ms, 29 of 48 real queues are undone, where 39 were. Omitting the cohort's shared delay from
each pause raised that to 33, and the misjudged hosts with 16 and 64 sessions and a think time of 5 ms from 22 to 38 of 200. It was not kept: a false undo holds every database of a batch again.

**The estimator stays.** Waits and completions alone cannot tell a closed loop from a queue: both send less to a slower server, and a closed loop at the capacity has to move. At 120% with 200 sessions, the gate's own waits were only 14 to 25 ms.
So the estimate still gives the size of a backlog, and the measurement decides whether there is one. The reported stall includes the estimate either way.

**The end of a measurement.** A command awaited 100 ms without a wait of 50 ms at the new primary. On hosts where ordinary requests take that long, the result followed the handoff by up to 1.2 s, and a batch's command by 0.1 to 0.6 s.
A wait now counts as slow from half of the longest one, within 50 to 250 ms. That change's own gain was not measured. At full size, a result now follows its handoff by 0.16 to 0.37 s at the median,
and five commands ended 0.1 to 1.6 s after their last handoff. The two above 0.5 s followed a member whose requests had waited for over 1.2 s.

## The undo, on and off

`bench/peak -connections 32 -tables 1 -warm-up 4s -window 15s -loads 50` had one core a site, on a busy machine. `-slow-core` gave the target's core three busy processes for 15 s after the command. Each figure is one run's longest wait, in seconds.

| Build | Longest wait | Returned automatically |
|---|---|---|
| With the undo | 11.3, 12.2, 12.7, 10.0 | Never |
| Without it, patched | 13.4, 13.2 | |
| 73a6c4c9, before C29 | 11.9; another run never saw a primary at the target, and timed out | No |

So the undo does nothing for a starved site (T3), before C29 or after it. The likely reason is that the gate is starved too. It does act on a slow server behind a healthy gate (`test/e2e/slowtarget_test.go`). In two full-size runs, one of them before C29, it undid no batch.
It was not switched off on separate machines. It stays, since the manual promises it and no harm was measured.

**What stands in the way.** The gate cannot see a queue at a starved host. The calls' latency at the proxies would show it, and no decision uses it yet.
The forecast for 1,000 sessions (D90) is unchanged: calibrating it needs twelve quiet cores.
