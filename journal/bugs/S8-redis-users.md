# S8: users differed at the target

- **Found by:** A model tester.
- **Symptom:** Every login failed after a handoff.
- **Cause:** Redis replicates no users.
- **Fix:** Since 8dfd4ee every replica takes over the primary's.
- **Test:** `TestReplicaHasTheWholeConfigurationOfItsPrimary`.
- **Cost:** None.
