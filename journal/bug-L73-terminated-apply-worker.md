# L73: a terminated apply worker confirms an unsaved row (open)

- **Found by:** A model tester.
- **Symptom:** A subscription's worker waited for a standby while the primary's agent was paused, and an operator ended it with `pg_terminate_backend`. After the failover, the publisher did not send that row again.
- **Cause:** The local commit has advanced the replication origin, and the next worker reports that position as flushed.
- **Open:** `disable_on_error = true` was tried, so that no successor would start: the row was still confirmed, on PostgreSQL 15 and 18.
  The worker connects to its publisher past the agent, which is paused here, and PostgreSQL has no setting that keeps a termination from ending the wait (W20).
  A longer `wal_retrieve_retry_interval` would delay the next worker only after a recent start, and would delay every failover.
- **Test:** `TestKnownBugATerminatedApplyWorkerConfirmsAnUnsavedRow` is expected to fail.
