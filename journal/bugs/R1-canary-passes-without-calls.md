# R1: A target that failed every pinned call passed with "no calls"

- **Found by:** A model tester.
- **Symptom:** Every payment failed after the cutover.
- **Cause:** Pinned calls never reached the target before 100, and an empty sample passed.
- **Fix:** Pinned operations must pass a trial, and a stage without a verdict is incomplete. See trial-calls.md.
- **Test:** `TestFailedTrialRollsBackBeforeAnyHandoff`, `TestUndecidedWatchIsIncompleteUntilItIsRepeated` and `TestPinnedCheckout`.
- **Cost:** An idle batch needs `--skip-analysis`.
