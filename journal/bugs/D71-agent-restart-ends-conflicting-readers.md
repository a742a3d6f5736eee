# D71: a restarted agent ends conflicting readers at once

- **Found by:** A model tester.
- **Symptom:** Right after a graceful restart of the follower's agents, a reader that conflicted with the replay got `57P01`, without a handoff.
- **Cause:** The agent takes the first epoch that it sees for a new one, after which readers may not delay the replay for 10 s.
- **Fix:** The first epoch is ignored. A new primary that waits for this standby still has its readers ended, once its marker is overdue.
- **Test:** `TestTheStartOfAnAgentDoesNotCountAsANewEpoch`.
- **Cost:** If the epoch has changed during the restart, a conflicting reader can delay the failover until then.
