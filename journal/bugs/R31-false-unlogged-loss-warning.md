# R31: a handoff reported intact unlogged tables as emptied

- **Found by:** A model tester.
- **Symptom:** After a graceful restart of the target's agent during its promotion, the result warned that a failover had emptied them.
- **Cause:** The agent knew of the installation only in memory.
- **Fix:** It also writes the epoch and the sealed position to `base/pgsql_tmp`, which the server's next start empties.
- **Test:** `TestARestartedAgentInstallsOnlyIntactFilesAtTheSealedPosition`.
- **Cost:** One unsynced write during such a promotion.
