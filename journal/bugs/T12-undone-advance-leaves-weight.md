# T12: An undone advance exited with 4 while a site kept the weight

- **Found by:** A model tester.
- **Symptom:** The target site stayed at 20 for the whole cut.
- **Cause:** Unrouted sites counted only for `batch rollback`.
- **Fix:** Such an advance exits with 5, and names the rollback that reaches both sites. `status` shows the batch as `rolling_back`.
- **Test:** `TestUndoneAdvanceIsIncompleteWhileASiteHasTheRaisedWeight` and `TestBatchIsRollingBackWhileTheOtherSiteHasAHigherWeight`.
- **Cost:** The operator has to run that rollback.
