# H55: a cache with `min-replicas-to-write` never recovered

- **Found by:** A model tester.
- **Symptom:** After one kill of its primary, every election failed.
- **Cause:** The winner's `FLUSHALL` got `NOREPLICAS`.
- **Fix:** Emptying a cache lifts the write limits, as the agent's other writes do.
- **Test:** `TestFailoverEmptiesACacheThatRequiresReplicas`.
- **Cost:** None.
