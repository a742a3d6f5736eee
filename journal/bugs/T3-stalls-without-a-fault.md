# T3: clients waited over 5 s without a fault (partly open)

- **Found by:** Benchmarks of the first release.
- **Symptom:** 17 s with 20 databases on one disk, 18 s with 1,000 sessions, and 6 s from a dry run's checkpoint. Nothing aborted.
- **Cause:** Only the gate's hold was counted, and checkpoints and session restores ran inside the stall.
- **Fix:** See [write-stall.md](../write-stall.md) and [stall-reporting.md](../stall-reporting.md). A stall of over 5 s was still reported as 1.4 s, because the gate
  learned a new session's usual rate from the backlog itself. It now discards those samples, and the result warns of a stall that is above the limit or still growing.
- **Since:** A cutover whose backlog diverges is undone; see [cutover-at-peak.md](../cutover-at-peak.md). **Open** for a target that becomes too slow after the command has ended.
- **Test:** `TestACutoverToATargetThatIsTooSlowIsUndone`, `TestAStallAboveTheLimitOrStillGrowingAddsAWarning`. `TestKnownBugABacklogGrowsAtASlowTargetAfterTheCutover` is the expected failure.
