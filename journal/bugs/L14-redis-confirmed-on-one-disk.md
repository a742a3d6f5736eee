# L14: a data Redis confirmed on one disk

- **Found by:** A model tester.
- **Symptom:** A primary that returned with a slightly old disk erased writes that both replicas had.
- **Cause:** Replication was asynchronous, and the last primary won a tie.
- **Fix:** Since 8dfd4ee a reply waits for a marker on two disks (redis-warmth-and-data.md). That commit wrote markers only for
  replies through the gate, so the writes of direct clients had no rank after a restart. A marker now follows them within 0.5 s,
  and a direct `CONFIG SET appendonly no` is undone.
- **Test:** `TestRedisThatHoldsDataLosesNoConfirmedWrite`, `TestDirectWritesAreFollowedByAMarker`,
  `TestDurabilitySettingsAreRestored`.
- **Cost:** Three syncs in turn for each group of writes.
