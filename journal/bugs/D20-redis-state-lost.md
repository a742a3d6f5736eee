# D20: subscriptions and configuration were lost at a handoff

- **Found by:** A model tester.
- **Symptom:** Subscribers were closed, and `CONFIG SET` and `ACL SETUSER` were undone.
- **Cause:** Neither was transferred.
- **Fix:** Since 8dfd4ee both are (redis-warmth-and-data.md), and a dry run names the sessions that it would close.
- **Test:** `TestRedisSessionsGetTheAnswersOfOneServer/subscribers`, `TestReplicaHasTheWholeConfigurationOfItsPrimary`.
- **Cost:** A promotion waits up to 500 ms for subscribers.
