# H90: two incomplete replicas blocked the election of the complete one

**Found by** a model, from a lead in a review.

**How it showed.** In the simulation, the primary and one standby lost a tablespace. The third replica had every file and the longest log, and was never elected.

**Cause.** An incomplete replica counted as an empty disk, although its log is intact. One log alone is no majority.

**Fix.** An incomplete replica counts toward the majority if the winner's log is at least as long as its own.

**Test.** `TestTheOnlyCompleteReplicaWinsIfItHasTheLogOfAnIncompleteOne`.

**Cost.** None. A complete replica that is behind both others may lack saved writes, and still waits for the operator.
