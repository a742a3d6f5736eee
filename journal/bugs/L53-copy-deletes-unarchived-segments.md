# L53: the copy of a former primary deleted its unarchived segments

**Found by** a model tester.

**Symptom.** A restore had 0 of 13 rows.

**Cause.** The first fix of L47 ran only before a start as a standby.

**Fix.** It also runs before a rewind or a copy.

**Test.** `TestARewindOrACopyOfAFormerPrimaryRetainsItsUnarchivedSegments`, `TestAFormerPrimaryKeepsItsBacklogUntilThatIsArchived`.

**Cost.** See L47.
