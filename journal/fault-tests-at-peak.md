# Fault tests at peak load

Written and run by a model tester.

**Problem.** The fault tests ran at 200 operations a second, their clients dropped a backlog after 1 s, and saturated cores excused a session's stalls (E1). None could see T3 or T30.

**Design.** `history.Load` adds 200 open-loop sessions that skip nothing and retry each write. Their writes get the checks of P1 to P3, and P4 from the intended start. The rate is a
share of a capacity that each scenario measures first, so the scenarios need an idle host, and are only in the long set. The ordinary clients keep the rule on the sum of their stalls, with no excuse.

| Tried | Result |
|---|---|
| Four hot rows as the bottleneck | Rejected. With 200 waiters and no command, one write waited 24.7 s, since row locks are not granted in order. With advisory locks the worst was 1.8 s. |
| A link of 400 ms and 5 Mbit/s | Rejected. Ordinary operations took just over 1 s and counted as holds, and the cutover was declined for its lag. 150 ms lets it run. |
| The rule on sums for the added sessions | Not used: under overload each of their writes takes about as long as a hold. |

**Results.** One run each, PostgreSQL 15, 16 MB segments, all processes on four cores of a host that other tests kept busy. The two `busy` advances and `overloaded_cpu` precede the admission queue,
and the `busy_locks` advance used the hot rows. The columns are the worst sum of an ordinary session, and the worst write of the load in the whole scenario, in seconds. P1 to P3 held in all.

| Condition | `advance` | `rollback` | `steady` (worst write) |
|---|---|---|---|
| `busy_cpu` | 0.6, 1.4 | | |
| `busy_locks` | 0.4, 6.6 (outside the cutover) | 1.2, 2.9 | |
| `overloaded_cpu` | **5.4**, 1.9 | **8.4**, 2.2 | 2.1 |
| `overloaded_locks` | 0.3, 1.8; undone, blaming "a long transaction" | 2.3, 3.6 | |
| `slow_host@source` | 3.0, 2.5 | | 10.1, with one change of primary |
| `slow_host@target` | **5.7**, 3.5 | 2.4, 2.4 | |
| `degraded_link` | 1.5, 2.1 | 1.1, 2.2 | |
| `degrading_link` | 1.9, 1.8 | | |
| `kill_primary@source` | 1.8, 5.9 (outside the cutover) | 2.6, 3.2 | 3.9 |
| `kill_primary@target` | 1.7, 2.9 | | |

The empty cells have not run. Before primaries left slow hosts, `advance/slow_host@source` failed with 14.4 s and 32.9 s.

**T33.** The three bold sums fail. Each consists of eight to eleven waits of under 2 s, over a command of 8 to 21 s. Whether the command or the saturated cores caused them has not been
separated: the checker adds up no sums without a command. The scenarios stay as they are, and fail when that happens.
