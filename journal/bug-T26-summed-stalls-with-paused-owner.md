# T26: a session's stalls can sum to over 5 s if the owner is paused in a rollback (open)

**Found by** a model tester, who saw sums of 5.3 and 6.7 s.

**How it shows.** These runs of `test/fault` were on four loaded cores:

| Scenario | Worst session's sum | Database's stall | Longest write gap |
|---|---|---|---|
| `rollback/confirm/pause_host@source` | 5.54 s | 3.25 s | 2.70 s |
| The same, with less load | 3.20 s | 2.36 s | 2.36 s |
| `rollback/hold/pause_host@source` | 4.999 s | 3.33 s | 2.84 s |
| `rollback/hold/pause_agent@source` | 4.32 s | 3.05 s | 2.55 s |

The checker passed all four, since it deducts the time in which the host was overloaded.

**Cause.** Not established. Each run has an interrupted hold, a failover and a second handoff, but the sums were not broken down into those.

**Why it is open.** No fix was tried. There is no expected-failure test, since no run without load has exceeded 5 s.
