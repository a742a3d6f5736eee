# D64: the documented `upgrade-agent` command failed against the packaged unit

- **Found by:** A model tester.
- **Symptom:** With the credentials of `sudo -u postgres -g siteshift`, the command exited with 3 for 3 of 3 agents: it found no process that listens on the agent's address.
- **Cause:** The kernel shows `/proc/PID/fd` only to a process with the same primary group. The unit has `siteshift` as a supplementary group.
- **Fix:** The manual uses `runuser` with the unit's user and groups, with which 3 of 3 agents were upgraded. The error names the group.
- **Test:** `TestTheDocumentedUpgradeCommandHasTheUserAndGroupsOfTheAgentUnit`.
- **Cost:** None.
