# L62: an old disk snapshot of the primary that was started once won the election

**Found by** a model tester.

**How it showed.** All data hosts of a site restarted, the primary's with an older file copy that `pg_ctl` had started and stopped. Its log was the longest, and clients read 0 of 200 saved rows.

**Cause.** On the primary's own host, only `backup_label.old` showed a second primary.

**Fix.** A former primary whose `postmaster.opts` shows a start that no agent has made or recorded yields to any complete replica, and is copied. The same lab kept all 200 rows.

**Test.** `TestAFormerPrimaryThatWasStartedByHandYieldsToOtherReplicas`.

**Cost.** An intact former primary that was started by hand is copied too, and the election may need both other replicas.

**Still open.** `pg_ctl restart` repeats the agent's command line, and `postgres --single` does not write the file. The same test expects the first case. Both also bypass the fix of L60 if a
`chown` follows. Comparing a checksum of the last WAL records before a standby follows would cover every such start, and has not been tried.
