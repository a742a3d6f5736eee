# L51: with `archive_mode = always`, a handoff left a gap in the former primary's archive

**Found by** a model tester, before any release had it.

**Symptom.** A restore had 0 of 10 rows.

**Cause.** The first fix of L47 moved unarchived segments out of `pg_wal`. That standby would have archived them itself.

**Fix.** They stay, and get hard links, but only if a primary has tracked the archive.

**Test.** `TestAFormerPrimaryKeepsItsBacklogUntilThatIsArchived`.

**Cost.** See L47.
