# H57: An analysis rolled a finalized batch back for good

- **Found by:** A model tester.
- **Symptom:** After a watch without a verdict and `finalize`, another `migrate` failed its analysis and set weight 0. Every call went to the closed site.
- **Cause:** The batch still needed an analysis, and an advance counted as harmless.
- **Fix:** A finalized state keeps every batch at 100 with no analysis due. That also repairs a stored state in which the rollback has happened.
- **Test:** `TestFinalizedBatchNeverLeavesFullWeight`.
- **Cost:** None.
