# R5: An advance reached 100 during a link cut

- **Found by:** A model tester.
- **Symptom:** It exited with 0, ran its `after_100` hook, and its job ran nowhere.
- **Cause:** The link was checked once for each command, and an unrouted site at 100 was only a warning.
- **Fix:** The other site confirms each step. An unacknowledged 100 defers the hooks and exits with 5.
- **Test:** `TestEachStepOfAnAdvanceNeedsTheOtherSite` and `TestUnacknowledgedFullWeightIsIncompleteAndDefersItsHooks`.
- **Cost:** One more round trip for each step.
