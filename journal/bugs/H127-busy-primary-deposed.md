# H127, C24: a busy primary was deposed after 1 s

- **Found by:** A model tester, and the runs at a tenth of the full size.
- **Symptom:** 200 queries on a one-core host closed all sessions and emptied a cache. On a busy machine, `lab up` and the demo failed.
- **Cause:** The standbys suspected a primary as soon as its lease lapsed. The agent had the share of one server process, against 64 that the gate admitted at once.
  Each step also waited for a mutex that was held during an fsync, and for the gate's.
- **Fix:** Suspicion has its own timeout. The gate admits 16 requests for each core on small hosts too. The agent takes nice -10 where it may. A steady step waits for neither mutex.
  [slow-hosts.md](../slow-hosts.md) has the options that lost.
- **Test:** `TestALapsedLeaseStartsNoElection`, the other tests of `suspicion_test.go`, and `TestARaisedPriorityAppliesToEachThreadAndToNoChild`.
- **Cost:** A dead host or a killed agent fails over 1.5 s later.
- **Left:** An agent without `LimitNICE`, as in a lab, can still starve beside 40 or more computing processes for each core. It caused [H167](H167-lossy-primary-stays.md) and [T50](T50-suspected-primary-wins-again.md).
- **C24 since:** On two cores with 21 to 30% steal time, `lab up` succeeded 3 of 3 times, in 63 to 81 s and without an election. The demo was not repeated on three cores; see [C33](C33-labs-fail-on-a-host-with-steal-time.md).

## Without the raised priority

On a one-core host, the agent needs 3.5% of the core while idle, spread over dozens of tasks of which none has over a ninth. With the kernel's autogroups it has the share of one server process, so it starves beside about 25.

| Admission | Most runnable processes | 200 queries of 0.15 to 0.2 s |
|---|---|---|
| As before: 16 more start before the first 16 are known to compute, and then two each 250 ms | 41 | Failover after 5 s |
| A slow request counts as expensive until it is sampled. From 24 of them, a request counts for 2 s. | 47 to 83, in four runs | Failover after 19 to 22 s |
| The same from 8 for each core (kept) | 22 and 23 | All complete in 38 and 39 s, in two of two runs |

The script samples the processes one after another, so its counts include some that did not run together. The queue's own was at most 26 in the second row.

- **Test:** `TestAFirstBurstOfExpensiveQueriesLeavesTheAgentAShareOfItsCore`.
- **Cost:** While eight requests compute for each core, one that waits for a lock occupies its slot for 2 s instead of 250 ms.
- **Left:** One request a second still starts, so that reports block no checkout for good. Queries of 1 s therefore pile up (`TestKnownBugABurstOfLongQueriesStarvesAnAgentOfOrdinaryPriority`).
