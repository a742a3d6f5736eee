# L62: an old disk snapshot of the primary that was started once won the election

**Found by** a model tester.

**How it showed.** All data hosts of a site restarted, the primary's with an older file copy that `pg_ctl` had started and stopped. Its log was the longest, and clients read 0 of 200 saved rows.

**Cause.** On the primary's own host, only `backup_label.old` showed a second primary.

**First fix.** A former primary whose `postmaster.opts` shows a start that no agent has made or recorded yields to any complete replica, and is copied. The same lab kept all 200 rows.

That missed `pg_ctl restart`, which repeats the agent's command line, and `postgres --single`, which does not write the file. The agent therefore also creates a start guard once its
server has started: a directory `pg_replslot/*.tmp`, which PostgreSQL removes at every start, and a note in `base` that the directory is expected. It renames the note before its own starts.
The note holds the command line, which shows a clone that has run with another one and is copied over the directory without a deletion.
A primary's directory without the note counts as started by hand if the management file has recorded a guard. A checksum of the WAL tail was not used, since the agent
cannot record one after a crash of its host.

That guard was off from the agent's own start of a server until that was consistent, and a clone that was copied back kept its sentinel. It also
rested on modification times, which L60 and H100 had already broken.

**Fix: log matching.** Under the agents one process writes a timeline, so two logs of one timeline are prefixes of each other. Each promise carries a checksum of the record
headers in the log's last segment. If any replica has not caught up since its restart, each compares the shorter tails with its own log, and searches the records after the
highest shared one for a shutdown checkpoint that is not the last record. Every start as a primary follows or writes one. A log is forked, and counts as an empty disk, if:

- it conflicts with both others, or with one that has caught up;
- it has such a checkpoint, and conflicts with any other;
- it has such a checkpoint, and the other two can elect without it. It then holds every saved write, but also writes that no gate has admitted.

An undecided conflict blocks the election. The survey for a new site store uses the same promises, since a forked length would otherwise become `MinPosition`.
The start guard, the three fields of the management file and all comparisons of times are deleted.

**What the plan lacked.**

- A fork that is *shorter* than the true log loses the election, but then looked like a prefix of the winner, or was rewound from the wrong point. So a standby also asks its upstream
  once in each incarnation, by the `CompareLogs` call that cc449ca already answers. It is not copied from an upstream whose own log is unconfirmed, nor from the other site.
- `wal_keep_size` is on the agent's command line, so a manual run usually *removes* the WAL that the comparison needs. Letting such a log lose is unsafe: it may be the only
  current one, beside an old disk and a replica that was down for a week. Blocking would have lost cases that the guard handled. The agent therefore notes each checkpoint of a confirmed
  log in `base`. Only if no tail can be compared does that note stand in for one: with its record gone, the log is forked. Without a note the election blocks.
- The random simulation (seed 7) blocked on a conflict between two logs of an *earlier* timeline, one of them an unsaved tail. Neither can win, so they need no evidence.
- A damaged record before the checkpoint cut the checksum short, which would have read as a conflict. It now reads as unknown.

Keeping `standby.signal` in a running primary's directory would prevent most forks, but would turn every restored backup into a standby.

**Test.** `internal/ownership/logmatching_test.go` and its mutant; `TestTheLogShowsEveryRunAsAPrimaryWithoutTheAgentAndNoOtherChangeOfTheFiles`; "forked log" in
`TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`.

**Cost.** A promise reads the last segment once more. An election among restarted replicas takes one more round of statuses, and its winner reads the WAL by which it leads.
A restarted standby makes one call. A former primary that was started manually is still copied, but it now wins if it contains the only other log, where the operator had to edit a file.
A promise of cc449ca has no checksum, and relies on that release's guard.
