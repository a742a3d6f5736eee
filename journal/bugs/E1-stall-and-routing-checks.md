# E1: The stall and routing checks were weaker than the promises

- **Found by:** A model, by reading. Another model, which had written none of the checks, changed them.
- **Symptom:** One stalled session passed, and so did one stalled proxy during any fault. P5 rested on the control nodes' acknowledgement, and was not judged while a proxy was down.
- **Cause:** A stall ended at any client's write, and the workload sent no HTTP.
- **Fix:** The checker sums each session's held and refused time, and exempts only a proxy that has a fault or is cut off from the owner. Each proxy gets weighted and pinned HTTP requests, by which rollbacks are judged. Only a Redis is exempt from the checks of epochs and money.
- **Test:** `TestCheckerJudgesEachSession`, `TestShortHoldsOfOneCommandAddUp`, `TestCheckerJudgesRollbacksByTheirRequests`, and three cases of `TestCheckerReportsExactlyTheBrokenRules`.
- **Found:** T21.
- **Failed attempts:** Counting every operation over 100 ms gave sums of 11 to 17 s on saturated cores, where ordinary operations took 200 to 400 ms. Short holds now come from the agents' logs. A paused agent logs the end of its hold late, which gave one false violation.
- **Not covered:** Time in which the cores are over 90% busy is left out of a session's sum. Three scenarios had exceeded 5 s with two labs on four cores, by the waits of T21 and by queueing. On a machine that a lab saturates, only a session's single waits are therefore limited, besides the database's sum.
