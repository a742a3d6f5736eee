# R15: A repeated watch had no baseline

- **Found by:** A model tester.
- **Symptom:** After a watch ended with exit code 5, the repeated advance passed a target that was 500 ms slower, and rolled back one with the source's own error rate.
- **Cause:** The source site's calls were stored in the operation, which drops them when it finishes.
- **Fix:** The migration state keeps them for as long as the batch awaits that verdict. If an earlier version has dropped them, the watch has no verdict and names the remedy.
- **Test:** The three `TestRepeatedWatch...` tests in `internal/rollout`.
- **Cost:** One baseline in the state for each such batch.
