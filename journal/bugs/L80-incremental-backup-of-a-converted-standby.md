# L80: an incremental backup of a converted standby did not combine with its primary's (partly open)

- **Found by:** A model, by reading; a second one reproduced it on PostgreSQL 18.
- **Symptom:** A full backup of a primary without data checksums and an incremental one of a standby that had gained them gave a server that rejected the older pages. `pg_combinebackup` only warned.
- **Cause:** As in [D88](D88-incremental-backup-across-new-checksums.md), but no promotion lies between the two backups, so no summary marked the files as changed.
- **Fix:** A primary logs the end of each backup. Such a standby with `summarize_wal` scans what it has replayed twice a second, and after that record writes D88's summary up to its position.
  It does the same where it has not scanned: after a copy, a conversion or a restart of its agent. A chain of the standby's own backups otherwise stays incremental.
- **Test:** `TestAnIncrementalBackupOfAConvertedStandbyCombinesWithOneOfItsPrimary`, and `testAnIncrementalBackupOfACopyWithNewChecksums` in a lab.
- **Cost:** Those standbys read their WAL once more. Their next incremental backup is as large as a full one after each of these events, also once the primary has checksums.

| Option, by reading | Obstacle |
|---|---|
| A summary that ends in the future | A summarizer that starts resumes at its end. Every incremental backup of the standby would be whole. |
| Turn `summarize_wal` off, or refuse the backup | It breaks the chains that use only that standby. |
| Read the earlier backup's setting from its manifest | The control file ends with its own CRC-32C, so the manifest's CRC-32C of it is the same for any content. |

**Open.** A backup of another standby without checksums leaves no record, so the converted one cannot know of it; the test's last chain is that expected failure. An incremental backup that begins within 0.5 s of the replay of the
primary's record is missed too, which takes a checkpoint and a restartpoint in that time. In both cases `pg_combinebackup` warns, and advises to disable the checksums of its output.
