# D88: an incremental backup across new data checksums does not restore

- **Found by:** A model tester, while checking the fix of [L10](L10-lost-tablespace.md).
- **Symptom:** A PostgreSQL 18 without data checksums had a full backup, a handoff, and `pg_basebackup --incremental` at the new primary. Every command succeeded.
  After `pg_combinebackup`, no login worked: `invalid page in block 2 of relation "base/5/1259"`. The same steps passed with checksums from the start.
- **Cause:** A copy from the other site gets checksums, as does a converted standby, and no WAL records that. The incremental backup therefore omits the unchanged pages,
  while its control file declares checksums. PostgreSQL 17 has none by default.
- **Why the tests missed it:** They create the server with `--data-checksums`, and their chain of backups ends after a rollback.
- **Fix:** A replica that has gained its checksums writes the second kind of summary below at each new timeline. `testAnIncrementalBackupOfACopyWithNewChecksums` is the test.

| Option, by reading | Assessment |
|---|---|
| Remove the older WAL summaries | The incremental backup then fails at once, which is safe, but also after every promotion that needs no full backup. |
| Write a summary at the fork, with relation number 0 and limit block 0 for each database and tablespace | PostgreSQL takes that for a `CREATE DATABASE` by file copy, so the next incremental backup holds whole files. `Log.SummarizeForks` already writes summaries there. |

Nothing stores at which forks the primary before had no checksums. A replica only knows that it has gained them, which a copy passes on, so the first incremental backup after each
promotion is a full one for such a database. A marker file in the data directory would have been simpler to pass on, but `pg_rewind` removes it.

The summary covers the whole previous timeline and ends at the fork. On the new timeline, the summarizer would have resumed at its end, which need not begin a record.
A chain that changes from a server without checksums to a standby with them is [L80](L80-incremental-backup-of-a-converted-standby.md).
