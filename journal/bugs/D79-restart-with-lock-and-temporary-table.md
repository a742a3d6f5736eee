# D79: the restart of an agent closed a session with an advisory lock and a temporary table

- **Found by:** A model tester.
- **Symptom:** At a graceful restart of the primary's agent, such a session got `57P03` and lost its lock.
- **Cause:** Its old server process drops the table at its exit, and keeps the lock until a standby confirms that. The agent's next run needs the lock before replication resumes.
- **Fix:** The gate sends `pg_advisory_unlock_all()` right before it closes the connection of such a session.
- **Test:** `TestARedirectedSessionFreesItsLocksAlthoughItsExitWaitsForAStandby`.
- **Cost:** None.
