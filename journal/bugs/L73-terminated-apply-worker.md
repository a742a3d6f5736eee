# L73: a terminated apply worker confirms an unsaved row

- **Found by:** A model tester.
- **Symptom:** A subscription's worker waited for a standby while the primary's agent was paused, and an operator ended it with `pg_terminate_backend`. After the failover, the publisher did not send that row again.
- **Cause:** The local commit has advanced the replication origin, and the next worker reports that position as flushed.
- **Tried first:** `disable_on_error = true` was tried, so that no successor would start: the row was still confirmed, on PostgreSQL 15 and 18.
  The worker connects to its publisher past the agent, which is paused here, and PostgreSQL has no setting that keeps a termination from ending the wait (W20).
  A longer `wal_retrieve_retry_interval` would delay the next worker only after a recent start, and would delay every failover.
- **Fix:** The worker connects through the agent, which passes its outgoing bytes through the barrier unparsed. The agent appends `hostaddr` to `subconninfo`, and keeps the
  host and the port, on which TLS and the password file depend. That needs no restart. A `PGSERVICE` that denies undeclared connections was rejected by reading: `CREATE SUBSCRIPTION`, `dblink` and `pg_cron` would fail too.
- **Details:** libpq tries its next host only after a refused connection, so a route whose publisher is down stops listening for 1 s. A broken
  connection would trigger `disable_on_error`, so an agent that exits terminates the workers first.
- **Cost:** Dumps and backups have the suffix, so a restored subscriber connects only after `ALTER SUBSCRIPTION`. Nothing is applied while the primary's agent is down, or is of cc449ca after a failover in a mixed cluster.
- **Test:** `TestAWorkerWhoseWaitIsInterruptedConfirmsNoUnsavedRow`, with a termination and a cancellation.
