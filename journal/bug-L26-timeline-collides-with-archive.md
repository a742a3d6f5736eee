# L26: a handoff reused a timeline that the archive had

**Found by** a model tester.

**Symptom.** After two restore drills, the archive rejected the new history file, and no WAL was archived again.

**Cause.** Timelines are epochs, which the site store chose without asking the archive.

**Fix.** The primary's agent asks `restore_command` for later history files at the adoption, every 30 s and before each planned move, and marks those epochs as used. The winner of any
other election asks for its own timeline, and abandons the promotion if the archive has it, which also covers a server that is adopted while stopped. Copies keep the
`restore_command` of the adopted server. No placeholder is archived over another server's history.

**Test.** `TestServersThatWereStartedByHand/drills`, `/relocated` and `/automatic`, `TestTheTimelinesOfTheArchiveAreFound`, `TestAPlaceholderDoesNotReplaceAnArchivedHistory`.

**Cost.** The failover of a resource that archives waits up to 1 s for `restore_command`. Without that command nothing can read the archive, and the collision remains, as it does
after PostgreSQL's own promotion.

**Still open.** That case has no fix, since `archive_command` is the only access to the archive. It fails alike for an outage and for a collision, or overwrites the other file.
`TestKnownBugAnArchivedTimelineIsNotFoundWithoutARestoreCommand` is the expected failure.
