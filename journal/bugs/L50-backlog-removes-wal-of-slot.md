# L50: a handoff with an archive backlog removed the WAL of a logical slot

**Found by** a model tester, before any release had it.

**Symptom.** After a return to that host, the slot failed with `requested WAL segment has already been removed`.

**Cause.** The first fix of L47 moved unarchived segments out of `pg_wal`. A slot still needed them there.

**Fix.** They stay, and get hard links, but only if a primary has tracked the archive.

**Test.** `TestAFormerPrimaryKeepsItsBacklogUntilThatIsArchived`.

**Cost.** See L47.
