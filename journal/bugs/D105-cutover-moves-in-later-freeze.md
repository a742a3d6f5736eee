# D105: a cutover that waited for a transaction moved in a later freeze or pause

- **Found by:** A model tester.
- **Symptom:** With a long `--transaction-timeout`, the resource moved whenever the transaction ended.
- **Cause:** Restrictions were checked only before the cutover began.
- **Fix:** A cutover that has moved nothing and waits for a long transaction is undone once a restriction applies. The batch keeps its last stage. One that has moved a resource finishes, since that ends the split soonest.
- **Rejected:** Waiting for the end of the pause inside the cutover. The other resources' orders wait at their rendezvous for only 20 s.
- **Not reproduced:** The report also said that the dry run of `batch finalize` passes after a failed analysis. It runs the command's own checks, and `TestTheDryRunOfABatchFinalizeIsDeclinedAfterAFailedAnalysis` passes without a change, whether or not the batch was rolled back.
- **Test:** `TestARestrictionEndsTheWaitOfACutoverForATransaction`.
- **Cost:** Such an advance ends with exit code 3 or 4, and does not continue by itself after `migrate resume`.
