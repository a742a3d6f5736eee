# H10: `min-replicas-to-write` caused a restart loop

- **Found by:** A model tester.
- **Symptom:** Each new primary was killed.
- **Cause:** Its first marker preceded any replica, and got `NOREPLICAS`.
- **Fix:** The agent lifts that limit for its own writes, as it does `maxmemory`.
- **Test:** `TestMarkerIsWrittenAtEveryWriteLimit`.
- **Cost:** None.
