# S19: a cache's election revived an old configuration

- **Found by:** A model tester.
- **Symptom:** A replica with an empty or old disk won. All six then lost their users, or accepted a revoked password.
- **Cause:** All replicas of a cache ranked the same, and the winner publishes its configuration.
- **Fix:** The configuration has a version, by which the election ranks them.
- **Test:** `TestCacheReplicasRankByTheirConfiguration`, `TestTheCacheReplicaWithTheLatestConfigurationWins`.
- **Cost:** None. A cache still confirms a change before a replica has it, and its election waits for no absent replica.
