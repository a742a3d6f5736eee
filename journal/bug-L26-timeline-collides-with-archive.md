# L26: a handoff reused a timeline that the archive had

**Found by** a model tester.

**Symptom.** After two restore drills, the archive rejected the new history file, and no WAL was archived again.

**Cause.** Timelines are epochs, which the site store chose without asking the archive.

**Fix.** The primary's agent asks `restore_command` for later history files at the adoption, every 30 s and before each planned move, and marks those epochs as used. The winner of any
other election asks for its own timeline, and abandons the promotion if the archive has it, which also covers a server that is adopted while stopped. Copies keep the
`restore_command` of the adopted server. No placeholder is archived over another server's history.

**Test.** `TestServersThatWereStartedByHand/drills`, `/relocated` and `/automatic`, `TestTheTimelinesOfTheArchiveAreFound`, `TestAPlaceholderDoesNotReplaceAnArchivedHistory`.

**Cost.** The failover of a resource that archives waits up to 1 s for `restore_command`.

## Without a `restore_command`

`archive_command` fails alike for an outage and for a collision, so it cannot probe the archive. The adoption of a running primary and every forward handoff now fetch the
file that the archiver has completed last, and are declined if they cannot. A handoff completes a segment first if nothing is archived or waiting. If the archiver
has never succeeded, a command must only exist. A rollback, a failover and an evacuation are never blocked, and a server that is adopted while stopped is checked at its first handoff.

A plain requirement would have declined the `cp %p /archive/%f` of PostgreSQL's manual, which works today. So a command that ends with such a path supplies its own inverse, under
the same proof. For Barman's `incoming`, its `wals` is read too. For any other spool directory the proof is too weak. `archive_command = true` keeps no archive, and is exempt.

**Test.** `TestAnArchivedTimelineIsFoundWithoutARestoreCommand`, `TestAnArchiveMustReturnAFileUnlessItsFindingIsWaived`.

**Cost.** One fetched file for each forward handoff, with writes flowing. Users of pgBackRest, Barman or a script must set `restore_command`.
