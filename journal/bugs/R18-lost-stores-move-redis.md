# R18: The loss of both stores could give a data Redis to the follower site

- **Found by:** A model tester, by reading. It was confirmed in a unit test only.
- **Symptom:** The follower's survey outranked the owner's. Both had the same marker, so no confirmed write was lost, but the batch was split.
- **Cause:** A rank includes the stream since the last marker, which a restarted server forgets.
- **Fix:** A survey omits that part. Each site still compares the same two values, so mixed versions choose one owner.
- **Test:** `TestOnlyADurableLeadGivesTheFollowerAResourceAfterTheLossOfBothStores` and `TestDurableRankEqualsTheRankAfterARestart`.
- **Cost:** None.
