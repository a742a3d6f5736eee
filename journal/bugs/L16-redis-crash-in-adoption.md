# L16: an agent crash in `adopt` restored an old snapshot

- **Found by:** A model tester.
- **Symptom:** 1,000 writes that all three servers had were lost.
- **Cause:** The record existed before the primary's append-only file and before any marker, so all copies tied.
- **Fix:** `EnableQuorum` waits for that file, and begins markers of epoch 1, which rank their author first.
- **Test:** `TestAttachedPrimaryIsOnDiskAndRankedBeforeItHasARecord`.
- **Cost:** None.
