# L47: a former primary lost the only copies of unarchived segments

**Found by** a model tester.

**Symptom.** After one kill during an archive outage that exceeded `wal_keep_size`, a restore had 0 of 13 rows.

**Cause.** Only a primary keeps WAL for the archiver. The former one's first checkpoint as a standby, or its rewind, removed the backlog before the successor had fetched it.

**Fix.** Before a start as a standby, a rewind or a copy, the unarchived segments get hard links in `pg_wal/siteshift_backlog`. The next primary takes them from there, and they are
removed once they are archived. A first version moved the files, which caused L49, L50, L51 and H80.

**Test.** `TestAFormerPrimaryKeepsItsBacklogUntilThatIsArchived`, `TestNoSegmentIsRecycledWhileABacklogLinksToIt`.

**Cost.** A server that starts with that directory runs with `wal_recycle = off` until its next start.
