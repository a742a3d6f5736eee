# D56: a handoff was declined while its target restarted to load a slot

- **Found by:** `TestAttachedClientsFollowTheWholeMigration`, on PostgreSQL 18 and a busy host.
- **Symptom:** Exit code 3, with "its server has not reported its configuration".
- **Cause:** A target without a configuration gave no finding, so the wait for slot copies ended if it was the last to restart.
- **Fix:** Its missing copies are findings even then.
- **Test:** `TestAHandoffWaitsForATargetThatRestartsToLoadASlot`.
