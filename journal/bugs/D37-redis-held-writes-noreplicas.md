# D37: held writes got `NOREPLICAS`

- **Found by:** A model tester.
- **Symptom:** With `min-replicas-to-write 1`, every write that a handoff had held failed.
- **Cause:** The promotion disconnects the standbys, and the gate opened at once.
- **Fix:** The promotion waits up to 1.5 s for that many replicas.
- **Test:** `TestPromotionWaitsForTheReplicasThatWritesRequire` covers the wait. The tester's script then had no such error.
- **Cost:** With that setting, the wait is part of the stall.
