# H80: a rewound replica never rejoined during an archive outage

**Found by** a model tester, before any release had it.

**Symptom.** Its recovery logged `incorrect prev-link` without end.

**Cause.** The first fix of L47 moved unarchived segments out of `pg_wal`. A rewind brings the source's status files, so those included the WAL of the recovery.

**Fix.** They stay, and get hard links.

**Test.** `TestAFormerPrimaryKeepsItsBacklogUntilThatIsArchived`.

**Cost.** See L47.
