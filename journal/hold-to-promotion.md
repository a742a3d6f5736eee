# From the hold to the new primary's first write

## Problem

On separate machines, the time from `hold` to the end of a handoff had a median of 430 to 600 ms, against 80 ms on paper ([the tables](where-the-time-goes.md)).
`hold` was half of it, just above the 250 ms of the notice to the proxies. `promote` had the tail, of up to 4.3 s.

## Method

One machine has no delay within a site, which hides every local round trip. So each host of `bench/scale` got a network namespace, and a program delayed the packets between them:
8 ms a round trip within a site, and 17 ms across the link. That is 16 hosts on 4 cores, with PostgreSQL 15 on a tmpfs. It showed the same `hold` as the machines.
A batch saturates those cores, so the figures are for single handoffs.

## What the hold waited for

The gate stays open during the notice, so it stops no ordinary write. It stops every pinned call that it covers, and occupies the host's turn in the batch.

| Finding | Change |
|---|---|
| A notice covered the whole batch, whose members hold in turns. Each waited for the open checkouts, and held the new ones again (T54). | It covers the hold group. |
| The plan of a tenth pinned 37 operations, to 20 stores. One of them would spend 270 ms on the link, and the others 3 to 53 ms on average. Each notice waited for the slowest open call of any of them, at any proxy. | An operation below 60 ms is neither held nor awaited, and its proxy watches no gate. |
| With both changes, the median at full size was still 260 ms. The planner joins the stores of overlapping requests, which gave groups of 135, 88 and 35, each with a few of the 12 slow operations. The 13 groups without one had medians of 5 to 36 ms, and one of 17 had 94. | A group of more than six covers only each member's own calls. **No run at that size has tested this.** |

A held call loses the wait for the slowest open call, and then up to half of the hold while the earlier ones start. The 60 ms are an estimate of the least that this costs; other values were not measured.

## What the promotion waited for

At full size, PostgreSQL's own promotion took 41 ms at the median and at most 0.75 s. The rest, 98 ms and at most 4.0 s, lay between the opening of the gate and the saved marker, in which the standbys change their timeline.
The longest ones all had their new primary on one of a few starved hosts.

| Finding | Change |
|---|---|
| A standby makes four exchanges with its upstream to follow. | The primary's agent makes the first, and the standby's answers the third and sends the fourth early. The upstream needs no new version. |
| Between its `CopyDone` and the answer, a WAL sender polls its socket without a pause. Four of them took 1.1 s of CPU time in 0.8 s, while the agents that had to deliver the answer waited for a core. | The first change above |
| Both WAL senders of the new primary read the 16 MB of padding after the seal, and notice the promotion only afterwards. With the relay, that took 64 ms of CPU time. | The agent restarts each on its connection, after the padding: 17 ms. This replaces the new connection of T25. |
| All three replicas of the target queried their position every millisecond, from the arm to the promotion. | They do so only while the source waits for a position. |
| An agent sent its transitions to the first control node, which forwards each to the site store's leader. | It uses the leader, which it knows from the link's grants. |
| An agent reported to the link's scheduler every 5 ms throughout a preparation, and looked for the grant every millisecond. | Every 50 ms, and the grant wakes it. The gain was not measured. |

## Result

One build had a switch for each change, and one cluster alternated between the variants in four rounds. Times are the median, 90% and last in ms. No answer was wrong in 11,900 requests.

| 16 handoffs each, no plan | `release` | `promote` | From `hold` to the end |
|---|---|---|---|
| All changes | 19, 22, 29 | 69, 83, 104 | **203, 235, 294** |
| Four exchanges for the timeline | 19, 21, 21 | 103, 134, 205 | 251, 341, 369 |
| Transitions through a follower, which the first node is two times in three | 29, 41, 49 | 76, 132, 134 | 253, 284, 286 |
| The padding is read | 20, 21, 22 | 65, 92, 99 | 204, 232, 242 |
| Positions are polled throughout | 20, 24, 31 | 68, 95, 96 | 210, 256, 271 |
| None of the four | 30, 33, 39 | 93, 120, 123 | **258, 285, 315** |

The gains do not add up, so the noise is about 30 ms. The padding and the polling gain no time while cores are idle; they are kept for their CPU time, which comes from one profile each, of four handoffs.

| 8 handoffs each, of a database outside the checkout's group | `hold` | From `hold` to the end |
|---|---|---|
| All changes | 31, 103, 103 | 269, 333, 333 |
| Every pinned operation is held | 40, 262, 262 | 281, 593, 593 |
| And the notice covers the batch | 216, 322, 322 | 531, 805, 805 |

On separate machines, at a tenth, one run each on the same hosts gave a `hold` of 9, 31 and 271 ms against 94, 125 and 228 at 73a6c4c9. From `hold` to the end took 209, 287 and 408 ms against 288, 473 and 616.
That includes all other changes between the two commits. **The median's target of 160 ms is missed.**

## What failed

- The first version of the timeline change wrote to the server's socket from two goroutines. That is safe within a site and not on a stream across the link, where it crashed the agent in the fault tests. No release had it.
- The first measurements blamed the protocol for promotions of 3 s. The four cores were saturated, and the kernel's autogroups gave all nodes together the share of one PostgreSQL process, since the benchmark starts them in one session.

## Designs that were not built

| Design | Estimated gain | Why not |
|---|---|---|
| Give the notice during `arm` | Up to 50 ms of `hold` | No client waits less, and a slow arm would hold pinned calls for a handoff that is then declined. |
| Request the arm with the last sample | One round trip on the link, before the hold | The same, and each declined prediction would use up an epoch. |
| Wait only for the calls that are pinned to the gate's own store | The notice of the checkout's other stores | A checkout then stops at those stores, and pays for two stalls ([measured earlier](steering-and-affinity.md)). |
| List in the plan the stores that each pinned operation uses | A checkout in a large group would be held for its second store too | It changes the plan's format. It should replace the limit of six. |
| The primary's agent sends the history unasked | One round trip within the site | Both agents would need the new version. |
| Let the last drain without `--terminate-sessions` use all of its time | 37 ms with the least budget | The check after the drain needs that time. The aborts after 113 ms at full size were undos, whose budget a promotion of 2.4 to 4 s had used. |

## What stands in the way

With round trips of L within a site and X across the link, the path is a commit and a check (2 L), the seal (L), the confirmation (X + 2 L), the release (2 L), the verdict (X + 2 L) and the
change of timeline with the marker (3 L), and PostgreSQL's promotion. That is 130 ms and about 25 ms here. Each write to a site store costs 2 L, since the agent is no member of it.
The [protocol changes](stall-floor.md#designs-that-lost) that would remove more remain rejected.

**Slow checkouts after a cutover are not fixed.** At full size, their p99 rose from 3 s to 15 s at the first cutover and stayed near 10 s, while the median returned to 0.3 to 0.6 s. The handoffs of
their database took 0.55 to 0.6 s, and checkouts had also timed out two minutes before any command. So a few instances probably had full pools, which a hold of up to 1 s and its replay can fill. A proxy prefers another instance only if
one is four times as slow, and at that size it calls each about once in three seconds. That is inferred: the run recorded no latency by instance. Cold buffers and full-page images do not fit, since they would slow every checkout.

The handoff of a store with a slow pinned operation still waits for its open calls, for up to 250 ms. The protocol's states and messages are unchanged, and so is the model in `spec/`.
