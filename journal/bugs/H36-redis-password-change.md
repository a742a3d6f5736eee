# H36: a new `requirepass` killed the primaries

- **Found by:** A model tester.
- **Symptom:** Restarting the agents emptied a cache, and stopped a data Redis's writes.
- **Cause:** A restarted agent knew only the new password, for its server and for its upstream.
- **Fix:** The agent stores the password that it last used, and replaces it on the running server. An upstream sends its own.
- **Test:** `TestReplicationContinuesWhileThePasswordIsChanged`.
- **Cost:** The password is in `siteshift-configuration.json`, which only the agent's user can read.
