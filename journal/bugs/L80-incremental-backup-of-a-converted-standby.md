# L80: an incremental backup of a converted replica did not combine with another replica's

- **Found by:** A model, by reading; a second one reproduced it on PostgreSQL 18.
- **Symptom:** A full backup of a primary or a standby without data checksums and an incremental one of a replica that had gained them gave a server that rejected the older pages. `pg_combinebackup` only warned.
- **Cause:** As in [D88](D88-incremental-backup-across-new-checksums.md), but no promotion lies between the two backups, so no summary marked the files as changed.
- **Fix:** The earlier backup itself says whether it has checksums. Before each `BASE_BACKUP`, the agent of a replica that has gained them creates the empty file `pg_logical/siteshift_data_checksums`, which the manifest lists.
  The client of an incremental backup uploads that manifest through the agent. If it lacks the file, the agent writes D88's summary up to the replica's position before it forwards the command. A detach removes the file.
- **Test:** `TestABackupIsPreparedWithTheMarkerOfItsUploadedManifest`, `TestAnIncrementalBackupOfAConvertedStandbyCombinesWithOneOfAnyReplica`, and `testAnIncrementalBackupOfACopyWithNewChecksums` in a lab.
- **Cost:** Such backups contain that file. The first incremental one after the upgrade is as large as a full one. The relay parses the message headers of physical replication connections.
  A backup through the administrator's private socket bypasses the agent (S29), and gets only D88's summary.

| Option | Result |
|---|---|
| Scan the standby's WAL for the end of a primary's backup | Built first, and replaced. A standby's backup leaves no record, the scan had a window of 0.5 s, and it read all WAL once more. |
| A summary at each checkpoint while any replica lacks checksums | By reading, every incremental backup would be whole for most of a migration. |
| A summary that ends in the future | By reading, a summarizer that starts resumes at its end. |
| Turn `summarize_wal` off, or refuse the backup | It breaks the chains that use only that standby. |
| Read the earlier backup's setting from the manifest's entry for `pg_control` | That file ends with its own CRC-32C, so the manifest's CRC-32C of it is the same for any content. |
