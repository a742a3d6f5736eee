# H23: A restore reused or lowered an epoch

- **Found by:** A model tester.
- **Symptom:** All replicas were healthy, and the proxies refused every request.
- **Cause:** The new epoch came from the timeline. A cache has none, and an appointment without a promotion leaves none.
- **Fix:** The new epoch is three above the highest in the restored record and in the agents' route files.
- **Test:** `TestRecoveredRecordsKeepTheOwnerAndRaiseTheEpoch`.
- **Cost:** A recovery skips two epochs, which cover route files that were not synced.
