# T1: a cutover released to a target that could not take writes

**Found by** a model tester.

**How it showed.** Writes stalled for 17 to 24 s behind lagging standbys, and for 7 s with a paused postmaster.

**Cause.** The confirmation rested on flush positions, and the preflight ignored a target that did not answer.

**Fix.** A standby must have replayed the final position, and no answer declines the handoff. See [handoff-readiness.md](../handoff-readiness.md).

**Test.** `TestAHandoffReleasesOnlyWhatTheTargetCanTakeOver`.

**Cost.** More handoffs are declined.
