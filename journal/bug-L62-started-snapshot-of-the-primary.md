# L62: an old disk snapshot of the primary that was started once won the election (partly fixed)

**Found by** a model tester.

**How it showed.** All data hosts of a site restarted, the primary's with an older file copy that `pg_ctl` had started and stopped. Its log was the longest, and clients read 0 of 200 saved rows.

**Cause.** On the primary's own host, only `backup_label.old` showed a second primary.

**Fix.** A former primary whose `postmaster.opts` shows a start that no agent has made or recorded yields to any complete replica, and is copied. The same lab kept all 200 rows.

That missed `pg_ctl restart`, which repeats the agent's command line, and `postgres --single`, which does not write the file. The agent therefore also creates a start guard once its
server has started: a directory `pg_replslot/*.tmp`, which PostgreSQL removes at every start, and a note in `base` that the directory is expected. It renames the note before its own starts.
The note holds the command line, which shows a clone that has run with another one and is copied over the directory without a deletion.
A primary's directory without the note counts as started by hand if the management file has recorded a guard. A checksum of the WAL tail was not used, since the agent
cannot record one after a crash of its host.

**Test.** `TestAFormerPrimaryThatWasStartedByHandYieldsToOtherReplicas`, `TestAFormerPrimaryYieldsAfterAStartWithoutANewCommandLine`, `TestAStartByTheAgentDoesNotTriggerTheStartGuard`.

**Cost.** An intact former primary that was started or restarted by hand, or by a downgraded agent, is copied too, and the election may need both other replicas.

**Open.** From the agent's own start of a server until at most 0.5 s after that server is consistent, only `postmaster.opts` is checked, also in a snapshot from that interval
(`TestKnownBugASingleUserStartIsUndetectedWhileTheStartGuardIsDisabled`). The same holds for a clone that is copied back without a deletion.
