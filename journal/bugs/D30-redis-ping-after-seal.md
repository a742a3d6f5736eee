# D30: a handoff made the old site take a full copy

- **Found by:** A model tester.
- **Symptom:** It happened after 8 and after 32 handoffs, with a ping period of 1 s.
- **Cause:** The replication `PING` passes a write pause, so the sealed primary ended 14 bytes past the fork.
- **Fix:** The seal sets the longest ping period, and its end restores the previous one.
- **Test:** `TestSealedPrimarySendsNoPing`.
- **Cost:** During a seal of over `repl-timeout`, the replicas reconnect.
