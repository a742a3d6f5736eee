# L49: adopting a stopped server deleted its unarchived segments

**Found by** a model tester, before any release had it.

**Symptom.** A restore had 0 of 10 rows.

**Cause.** The first fix of L47 moved unarchived segments out of `pg_wal`. The first position that the agents tracked was beyond them, so they were removed as archived.

**Fix.** They stay, and get hard links, but only if a primary has tracked the archive.

**Test.** `TestAFormerPrimaryKeepsItsBacklogUntilThatIsArchived`.

**Cost.** See L47.
