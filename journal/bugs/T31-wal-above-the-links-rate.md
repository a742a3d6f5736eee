# T31: WAL above the link's rate

- **Symptom:** A rollback left the batch split for as long as the writes went on, and WAL delayed other databases' queries sixfold.
- **Cause:** WAL was never paced below 1.5 times its write rate, and a handoff's not at all, so both kept the link's queue full. A rollback got only TCP's share of the link, and nothing could slow the writers.
- **Invariant:** No stream keeps a rate that the link does not carry. A rollback has the link, and slows clients only if the operator says so.

## What was tried

| Step | Result |
|---|---|
| Cap the floor at half of `bandwidth` | Needed, but useless on a link that has degraded. |
| Halve it when the queue is long and the pacer sends less than the floor | Held in the simulation, but not in the lab: the median query stayed at 59 ms. Socket buffers accepted the excess for many seconds. |
| Use the other site's replay rate instead | 14 ms, from about 3 s after the overload begins. |
| Pace a lagging handoff as a class of its own | 59 ms during a rollback, since the class began at its default rate and refilled the buffers. 13 ms once it inherited the other class's measurement. |
| Other WAL loses its floor for a rollback, at targets of 2 and 4 ms | No rollback ended in two runs. At 20 Mbit/s one write takes 1.6 ms, so the other stream kept a fifth of the link, and another fifth was idle. |
| Other WAL yields at 0.4 ms | Two of three still failed, and the third had no lag. |
| A target of 7 ms for the rollback | It ended in the one run, but a simulated link of 100 Mbit/s queued 13 ms. |
| 4 ms plus two writes, at most 8 ms | Chosen. |
| A floor of 22% of the link for each lagging handoff | Eight of them starved four in the simulation. It is 7%. |

A rollback repeats its attempts without end, so one that cannot succeed would starve all other WAL. If its lag grows for 8 s with the link, it gives that up for 30 s.

## The throttle

A rate at the gate's admission queue would need the size of a write and the link's real rate, and a control loop for both. Instead the barrier delays a reply that ends a transaction while the lag
exceeds an allowance, which falls by half of what the other site replays. No lock is held meanwhile. The gate cannot tell a read from a write, so both wait, and a bulk statement is not slowed.
An automatic repeat does not inherit the flag.

A model tester found that the command ended with the decline of the order that it had itself fenced, and that a rollback without a lag waited 10 s for admission behind a lagging one. Both are fixed.

## Figures

A minimal lab on 3 cores of a loaded host, with PostgreSQL 15 and fsync on. The link had 9 ms and 20 Mbit/s, with `bandwidth` left at 1 Gbit/s. `pgbench` wrote incompressible rows of 22 kB, open loop, for 15 s before the rollback,
and sent 50 `SELECT 1` a second across the link to another database, which took 10 ms on the idle link. Each cell has three runs. Those of the first row alternated; the second row's new ones followed later.

| WAL, as a part of the link | | cc449ca | New |
|---|---|---|---|
| 1.5 of the returning database; new with `--throttle-writes` | Median query before the rollback | 60 to 62 ms | 11 to 12 ms |
| | Median and p99 during it | 60 to 62, 72 to 89 ms | 12 to 14, 30 to 34 ms |
| | Rollback | Not ended after 31 s | 27 to 34 s |
| | Longest write | Under 0.1 s | **19 to 24 s** |
| 0.6 of it, and 0.9 of another | Median query during the rollback | 62 ms | 13 to 14 ms |
| | Rollback, without a throttle | Not ended after 31 s | 14 to 23 s |

The first row's runs preceded the last three steps above. Nothing was measured at 1 Gbit/s, nor a throttle of Redis.

- **Test:** `overload_test.go` of `pacing`, the tests of `lag`, and `TestAThrottledRollbackEndsAlthoughTheWALExceedsTheLink`.
- **Cost:** A saturated link of 20 Mbit/s carries about a fifth less WAL. The queue is still full for the first 3 s of an overload, so the p90 of the first 15 s was often 60 ms. Other resources lag during a rollback.
