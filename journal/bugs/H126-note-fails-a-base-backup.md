# H126: writing a note failed a concurrent base backup

**Symptom.** The Barman test failed once in CI, a second after a handoff: `invalid segment number 0 in file ".pgsql_tmp.siteshift-checkpoint4397743626515359581"`.

**Cause.** The agent keeps notes in `base` under names that begin with `pgsql_tmp`, which backups omit. It replaced them atomically through a temporary file whose name has a leading dot, and so lacks that prefix.
With data checksums, PostgreSQL 15 reads a segment number after the first dot of each file there. The window is one fsync after each checkpoint, and longer on a busy disk.

**Fix.** `pgdata.WriteNote` gives the temporary file the prefix too, for all five notes. The test watches the directory for every name that appears.
