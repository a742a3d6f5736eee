# T26: a session's stalls can sum to over 5 s if the owner is paused in a rollback

**Found by** a model tester, who saw sums of 5.3 and 6.7 s.

**How it shows.** These runs of `test/fault` were on four loaded cores:

| Scenario | Worst session's sum | Database's stall | Longest write gap |
|---|---|---|---|
| `rollback/confirm/pause_host@source` | 5.54 s | 3.25 s | 2.70 s |
| The same, with less load | 3.20 s | 2.36 s | 2.36 s |
| `rollback/hold/pause_host@source` | 4.999 s | 3.33 s | 2.84 s |
| `rollback/hold/pause_agent@source` | 4.32 s | 3.05 s | 2.55 s |

The checker passed all four, since it deducts the time in which the host was overloaded.

**Cause.** A rollback is charged only the holds that agents report, or may have made. It is charged neither a failover of its origin (`chargeFailover` is for
cutovers) nor its clients' waits after a hold. In the rollout simulation, a failover of 3 s is followed by an attempt that may hold for over 2 s more. The sums of the runs
above were not broken down into those parts.

**Why it was left open at first.** The failover cannot be declined, and an attempt needs a budget of 1.2 s. Charging both would end the rollback with exit code 5 whenever
they exceed 5 s, and leave the data at the failing site for a minute, until the repeat. That gives up a rollback that completes today, mostly with a second hold of
a few hundred milliseconds, so it was not built.

**Fix.** A failover between two attempts is an outage in the resource's account, in a rollback as in a cutover. It lowers the next attempt's budget, but not below 1.2 s, so
it never ends a rollback. The sum stays within 5 s for a failover of up to 3.8 s; a longer one has broken the limit by itself. After two aborted attempts the outage is ignored,
since the resource still has to return. The fault scenarios above were not measured again.

**Test.** `TestARollbackIsChargedAFailoverOfItsOrigin`, `TestAFailoverBeyondTheLimitPreventsNoReturn`.
