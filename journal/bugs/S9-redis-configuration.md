# S9: replicas lacked the configuration

- **Found by:** A model tester.
- **Symptom:** A disabled `FLUSHALL` worked again after a handoff.
- **Cause:** Replicas started with the inventory's settings only.
- **Fix:** Since 8dfd4ee they take over the primary's settings, renames and modules.
- **Test:** `TestReplicaHasTheWholeConfigurationOfItsPrimary`.
- **Cost:** A standby may restart once.
