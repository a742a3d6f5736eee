# H40: Renamed agents were not in the commit quorum

- **Found by:** A model tester.
- **Symptom:** Every commit hung while all replicas were healthy.
- **Cause:** An agent that starts from a file lacks the inherited standby names, and kept its own when the applied inventory arrived.
- **Fix:** It creates such a replica again, also if its own standby name has become that of a former peer, which a model found by reading.
- **Test:** `TestOnlyAReplicaThatWasCreatedWithoutInheritedStandbyNamesIsOutdated`.
- **Cost:** That replica restarts once.
