# Testing pinned operations before their stores move

## Problem

Owner affinity emptied the canary. A generated plan pinned 1,582 of 1,800 services, and a checkout that failed every request at the target
passed 5% and 20% with no call there. Its databases moved, and every payment failed for 7 s, because the watch first waited for jobs.

## Selecting trial calls

| Unit | Result |
|---|---|
| Sessions, by a rank within bucket 0 | The first design, off by default. With uneven sessions, 0.4% of them can make no call or far more than 0.4% of the calls. |
| Each pinned call by itself | Not built. A route with 10 pinned calls would be delayed in 4% of its requests, which is its p99. |
| Whole requests, at random | Not built. 20 trial calls would come within 4,000 requests, a share above 0.5%, in about a fifth of the trials. |
| Whole requests, by a golden-ratio sequence with a random start | Chosen. The share is even on one proxy, and right on average over 1,000 that each see few requests. |

Trial calls flow only while an analysis runs. Otherwise nothing would act on their failures.

## How many

A build that fails 30% of its calls survives 20 with a probability of 0.08%. Asking 20 of every operation makes the rarest one set the time,
so the count falls with an operation's share, to 3. For 360 operations with Zipf rates from 500 calls a second, that is 507 s in place of 56 minutes.
The full coverage is required at 20% only, where the evidence is freshest.

## Latency

The planner's prediction alone is too strict for the first calls: a driver logs in and prepares each statement, which can double the round
trips. Doubling the prediction would hide a build that adds 150 ms to 340 ms of link time. So the limit stays tight, only a quarter of the calls
must meet it, and each instance gets 4 free slow calls. Trial latencies travel as a list, because a histogram bucket is 80 ms wide at 450 ms.

## The way back

Ejecting instances does not help, since a bad build passes its health check. A fixed count of failures in a row would open a breaker all
the time for an operation that normally fails 10%, and each opening costs 30 RTT a call. A CUSUM test against the operation's own rate opens
after 3 failures if that is low, also detects 30%, and moves under 0.1% of the calls at steady rates from 0.1% to 50%.

The breaker hides errors from the watch, so the watch also counts the calls that fell back. It works only from the target to the source: in the other
direction, an outage of a store at 5% would be counted against the target.

In a rollback, pinned calls wait 5 s for their stores. Returning them at once would stretch each checkout transaction to 15 RTT during the drain of a healthy handoff.

## Sharing the evidence between proxies

With a breaker in each proxy alone, the first good checkout ended 0.56 to 0.70 s after the break at 45 checkouts a second, 0.98 to 1.07 s at 30, and 1.9 s at 8,
with two ingresses. With 1,000 proxies it takes 3,000 failed calls.

| Option | Result |
|---|---|
| Open at one failure | Not built. It still takes 1,000 failed calls, and an operation that fails 1% would flap. |
| The control nodes decide | Not built. The way back must work without them. |
| Flood each failure to all proxies | Not built: 4,000 messages for each ordinary error. |
| Report every call at once to one proxy | Not built. The test would be exact, at thousands of messages a second in normal operation. |
| Report failures at once and successes every 5 s; flood only the verdict | Chosen. 200 messages a second without failures, and at most 4,000 with them. |

The detector does not know the successes between two failures, so it tests their arrival times against the call rate. Its notices use the connections to
the 4 preferred peers, which happen to form a de Bruijn graph: 7 crossings reach 1,000 proxies.

In a model of 1,000 proxies, at 1 to 1,000 calls a second and steady error rates of 0.1% to 50%, at most 0.022% of the calls fell back. Three details matter:

- One crashed instance resets many calls at one instant, so the failures must span 200 ms. That is most of the delay above 15 calls a second.
- A mean call rate over the whole history is too low after a gap or in a surge. It is now the highest of three moving averages.
- When both sites failed, the history absorbed the failures, the source then looked normal, and 25% of the calls crossed the link. The source is now
  judged against the history before the first notice, which gives under 5%.

After the watch, a fallback first moved no data, since the old site may by then be too small. But each call then pays 30 RTT until an operator acts. Ownership now
follows if the source passes the capacity check. Two thirds of a minute is more than the first three notices last (35 s), so a short outage moves nothing.

## Unpinned operations

A rare operation that fails every call can stay under its service's limit of one point. The plan has no room for the templates of all operations, so the proxies
derive names from paths. These strata hold no histograms, and can fail a stage but never block it, because clients choose the paths.

## Measuring their cost

One migration with 2,600 checkouts a state and trials on, on 32 cores: the worst state added 29, 50 and 101 ms to the p99, each with a 95% interval of
about 7 to 15 ms either way. Two runs that moved nothing ranged from -46 to +12 ms, so the host's drift was larger than the 18 ms in question, and a
third saturated the host. The benchmark therefore samples each state in two passes and the baseline three times, and lowers its rate on a slow host.

In the two quiet runs, the slowest checkout across a handoff exceeded the stall plus the baseline p99 by 126 and 180 ms in the first cutover, and by
-27 to 53 ms in the six later handoffs. The target's pools are still small at the first one; that was not confirmed as the cause.

With two passes and 2,600 checkouts a state (b23b944), the worst of 12 states added 210, 39 and -1 ms. In the first run, most slow windows also had probes of
100 to 200 ms, and in three the load generator itself was 58 to 152 ms late. The interval therefore became a block bootstrap, and a write outside the product now
counts the host's pauses. The slowest checkout exceeded the stall plus the baseline p99 by 1 to 173 ms, with a median of 65.

With 5,200 a state at 300 checkouts a second (5ad6b22), the baseline's p99 was 225, 282 and 374 ms, where it had been 91 to 109 ms, so two results were negative and
none is usable. The probe saw only 0 to 3 pauses, which do not explain it.
Alternating with these, d60c6e8 added 126, 13 and 7 ms, at 80 checkouts a second without trials.

Printing each window beside the probes, the disk's writes and the steal time showed three causes, and no regression:

| Cause | Evidence | Change |
|---|---|---|
| New WAL segments | At 300 checkouts a second, 7 of 27 windows had a p99 of 198 to 268 ms from one event. Each time, one database's probes took 116 to 180 ms while 100 MB more was written: a segment for each of its six replicas, on one disk. A later run at 180 a second, on the same machine, had no p99 above 98 ms. | 200 a second, for longer |
| Steal time | On a contended host, 23% to 31% took the median from 63 ms to between 92 and 148 ms. | Reported for each window |
| The load generator | Its timers were 106 and 160 ms late, and its probe of the host once 471 ms. Appending 600,000 operations to one slice paused a test program for 39 to 197 ms, and appending pointers for 7 to 19 ms. | Pointers |

Before the last change (33bd583), the state with that pause added 454 ms and the others at most 14. After it (0640430), two runs had no pause and added 28 and 20 ms.
Beside them, one run of `baseline` added 181 ms to 96, and one of d60c6e8 122 ms to 100, each with 800 checkouts a state.
Trial calls are 0.4% of the checkouts and all slow, so the p99 of a state with them is the 99.4th percentile of the rest.

Hot rows are not a cause: the busiest session has 1% of the checkouts. The windows after a rollback are no slower than the first.
The agents could write each next segment in advance, which PostgreSQL does only at a checkpoint. That was not built: it would race with promotions and rewinds.

Holding the gate before the open checkouts end would shorten the wait of the first held one, but each remaining store call then costs a round trip. By
calculation the best moment saves a fifth of that wait, so it was not built either.

## Before trial calls

`go run ./bench/routing --rounds 2` moves the sample estate's checkout batch at 400 requests/s, open loop with Zipf keys, at
9 ms RTT: 98 processes on an idle 32-core virtual machine, PostgreSQL 15.18 with fsync on and 16 MB WAL segments, 47 MiB of data. Each
state starts when its command returns, and has about 800 checkouts. Before the move, the median was 59 to 63 ms and the p99 81 to 89 ms. The
runs with `--affinity off --rounds 0 --state-duration 3s` have about 240, and are from a build with a slower data path and handoff. No run had
a client error or a violation. The build with affinity on gave new logins a prepared server process, which the product does not do; one run
without that added 26 ms at 100%.

| Added checkout p99, three runs each | Affinity off | Affinity on | Goal |
|---|---|---|---|
| 5% | 399, 464, 538 ms | 1, 13, 14 ms | 18 ms |
| 20% | 505, 539, 568 ms | 8, **19, 27** ms | 18 ms |
| 100% | 34, 120, 244 ms | 15, 15, **31** ms | 18 ms |
| After the rollback | 94, 130, 175 ms | 12, 15, **31** ms | 18 ms |

| Across a handoff | Affinity off, 6 handoffs | Affinity on, 18 handoffs | Goal |
|---|---|---|---|
| Checkouts that finished across the link | 86 | 0 | 0 |
| Slowest checkout, less the write stall and the p99 before the move | 269 to 584 ms | **median 65 ms**, 6 to 158 ms | 27 ms |
| Slowest rollback of routing; of ownership | 28 ms; 1.3 s | 22 ms; 0.8 s | 0.5 s; 3 s |

The figures in bold miss their goals. The worst state of each run added 15, 19 and 31 ms. One RTT of that is in every state, because a
checkout calls a service of another batch at the other site.
