# T53: a retry had less time to drain than the attempt that it replaced

**Found by** CI, where a cutover was aborted because "a transaction stayed open for more than 260ms in attempt 2". A saturated lab then showed 113 ms.

**Cause.** A drain is released and retried only if the budget has room for a longer one. The retry's wait for a gap could then defer transactions until only the least budget was left. On a slow host most transactions count as long.

**Fix.** The deferral of a retry keeps that room, which gives the drain at least 637 ms.

**Cost.** A retry defers long transactions for up to 0.7 s less.

**Test.** `TestADeferralLeavesARetryALongerDrainThanTheFirstAttempt`
