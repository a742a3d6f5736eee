# D71: a restarted agent ends conflicting readers at once

- **Found by:** A model tester.
- **Symptom:** Right after a graceful restart of the follower's agents, a reader that conflicted with the replay got `57P01`, without a handoff.
- **Cause:** The agent takes the first epoch that it sees for a new one, after which readers may not delay the replay for 10 s.
- **Open:** No fix was tried. Ignoring the first epoch would also ignore a real change of epoch during the restart.
- **Test:** `TestKnownBugTheStartOfAnAgentCountsAsANewEpoch` is expected to fail.
