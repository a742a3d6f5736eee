# T6: a Redis moved to a site without a majority

- **Found by:** A model tester.
- **Symptom:** Nobody served it, and it could not come back.
- **Cause:** The target reported its own offset as the majority's.
- **Fix:** Since 8dfd4ee it reports what a second replica has on disk.
- **Test:** `TestMajorityNeedsASecondReplica`.
- **Cost:** None.
