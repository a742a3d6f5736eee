# A batch that holds no write until it is ready

## Problem

At full size, 4 of 6 cutovers of 130 resources were undone by one to three of them, after the others had moved (H128). A cutover that succeeded took 14 s.
The logs of one such cutover at 73a6c4c9 give these times, in seconds from its start. A drift check of over 1 s came before that.

| Event | 50% | 90% | Last |
|---|---|---|---|
| The order has arrived | 0.31 | 0.36 | 0.68 |
| Ready | 0.68 | 1.52 | 8.54 |
| Admitted to hold | 8.61 | 9.60 | 10.60 |
| Promoted | 9.33 | 10.22 | 12.13 |
| The leader has the result | 9.72 | 10.78 | 13.19 |

So the slowest preparation cost 7 s, the queue of holds 2 s, the drift check over 1 s, and the control plane's commits and mirroring 0.3 s.

## The barrier

The rendezvous was a hint: a declined handoff counted as prepared, and after 12 s the rest went on. The target's lag and the predicted stall were checked only after it.
Now it opens when all handoffs wait **at the same time**, each after a `catch_up` of its own. That check costs the last one about 60 ms.

| Option | Outcome |
|---|---|
| The leader collects "ready", and sends a second order | Not built. It survives any agent, but adds a commit and a call to every hold, and a handoff would wait without a caller. |
| A long timeout at the agent | Not built. An agent that restarts after the first holds would never see the whole count, and the batch would stay split for that long. |
| A waiting handoff declines at a timeout, and is ordered again | Not built. 130 preparations and log events would repeat for one slow member. |
| Each handoff reports its preparation every 2 s, and the timeout of 20 s counts from the last report | Chosen. A preparation may take minutes. The leader gives up on a resource without a handoff 5 s before that timeout. |

The barrier also replaces the rule that ordered lagging resources first. A rollback does not wait for all: its barrier, its wait for the link and its warming end 750 ms after its start.

If the agent of the rendezvous does not answer for 5 s, the handoffs go on without it, and the undo is the only protection. With 1 s, they moved during that agent's failover, which then undid them.
One of nine fault scenarios that stop a source agent took 31 s, with writes flowing. It was not traced. Probably the agent restarted after one handoff had gone on alone, and the others waited out the 20 s.
An agent of 8fd8432b still counts a declined handoff.

## Retries

A decline was final 3 s after its *order*, so a slow one was never repeated. In a batch, the limit is now 15 s from the first failure, without the time in the rendezvous.
A first version kept the 3 s for declines of the preflight. It was dropped, since a lapsed lease and a slow target decline there too.

One abort with three drains left less than the smallest budget. The next attempt now gets all that the undo does not need. Half of the rest was tried first, but allows a shorter drain than the one that has just failed.

A killed source agent ended 3 of 4 cutovers in the fault tests. The second order was still probing the dead agent when the new primary appeared, and was charged as a lost hold.
With the leader waiting for that probe, 6 of 6 moved. The cost is that such a resource has a hold after its failover.

The rollout simulation runs the real queue. With 133 resources, a log-normal preparation (median 0.4 s, 90% 2.5 s) and 2% of the attempts declined after 10 s, 40 seeds gave:

| | Moved | Declined without a hold | Undone after holds | Median command, s |
|---|---|---|---|---|
| Before | 7 | 26 | 7 | 11 |
| After | 40 | 0 | 0 | 21 |

## The queue of holds

Each waiting call polled the queue every 4 ms, and each poll went through all others. Calls now sleep until their admission.

A host ran one hold at a time, and a hold on separate hosts mostly waits. Further holds now start 100 ms apart, up to the host's idle cores. A saturated host keeps one.
[placement.md](placement.md) has what a higher fixed limit costs. These are single runs at a tenth of the size, on different hosts, and the second has other changes too:

| 12 or 13 databases | Last `rendezvous` of the run, s | From the orders to the end, s |
|---|---|---|
| 73a6c4c9 | 2.2 | 4.3 for 13 |
| 0947806d | 0.5 | 1.3 and 1.6 |

**The overlap's own gain and its cost in stall were not isolated.** Four cores have no idle one beside ten databases.

## The drift check

It decoded every span twice, on one core. The first pass now reads only the ids, and the second uses four cores. `BenchmarkDriftSample/graph`, with 36,000 spans, alternately:
317, 376 and 332 ms before, and 187, 175 and 198 ms after.

A cached graph would remove the rest, but a check could then miss a dependency that has just appeared. It holds no write, so it stays.

## At full size afterwards

At bd30425c, with all other changes of that commit and on other hosts, all four cutovers moved at their first command, in 5.3 to 9.8 s. One resource aborted, and moved at its second attempt.
Seconds from the start of the cutover of 136 resources, which the drift check and the readiness preceded by about 0.7 s:

| Event | 50% | 90% | Last |
|---|---|---|---|
| The order has arrived | 0.14 | 0.16 | 0.32 |
| Ready | 0.41 | 0.72 | 2.98 |
| Admitted to hold | 3.03 | 3.04 | 4.04 |
| Promoted | 3.93 | 4.24 | 8.96 |
| The leader has the result | 4.20 | 4.68 | 9.08 |

In three cutovers, 90% were admitted within 0.04, 0.12 and 0.62 s of the barrier, against 1.0 s before. A rollback of 101 resources had returned half of them after 1.2 s, 90% after 2.4 s, and the last after about 6 s.

## What stands in the way

- **The targets of 2.5 s and 2 s are missed at full size.** A few resources are last twice: the batch waits 1 to 3 s for their preparation, and up to 5 s more for their repeated drains.
  In two of the three cutovers they were slow in most phases, which points to starved hosts. Only moving such a primary before the cutover would remove both waits.
- A rollback's last resources spend up to 4 s in `warm`, beyond the 750 ms for optional work.
- With 160 resources and no databases (`bench/control -batches 2 -proxies 20 -phase cutovers`, all nodes on four cores), a rollback takes 1.4 s. The leader's profile has no peak:
  a fifth is TLS handshakes, and a tenth the state machine. One transaction for all fences could save a part of the first 0.3 s, and was not built.
- A failover of over 2.5 s ends a resource's attempts. One behind a silent agent is charged 2.5 s, but took 3.5 s at a load average of 130. With a retry and an undo, writes then stopped for 5.15 s (T58).
- T40 and T41 are unchanged: a return waits for a lag that does not fall, and a blocking finding or a Redis clock offset declines it.
