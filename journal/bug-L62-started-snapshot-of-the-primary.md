# L62: an old disk snapshot of the primary that was started once won the election

**Found by** a model tester.

**How it showed.** All data hosts of a site restarted, the primary's with an older file copy that `pg_ctl` had started and stopped. Its log was the longest, and clients read 0 of 200 saved rows.

**Cause.** On the primary's own host, only `backup_label.old` showed a second primary.

**Fix.** A former primary whose `postmaster.opts` shows a start that no agent has made or recorded yields to any complete replica, and is copied. The same lab kept all 200 rows.

**Test.** `TestAFormerPrimaryThatWasStartedByHandYieldsToOtherReplicas`.

**Cost.** An intact former primary that was started by hand is copied too, and the election may need both other replicas.
