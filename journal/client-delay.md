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
