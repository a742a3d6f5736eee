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

## A spool directory

A spool passes that proof while its last file waits there, although a restore's history file has moved on. The derived command now needs evidence that files stay:

- The history file of the server's own timeline T is there. A restore can take T+1 only after that file was archived, so a spool that empties oldest first, or wholly, still has T+1 too.
- Or the directory has at least as many entries as `pg_stat_archiver` counts, so none has left.

Otherwise the adoption or the forward handoff is declined, with the same remedy. That also declines an archive at timeline 1 from which `pg_archivecleanup` has removed segments: it has the same contents as a spool.

**Test.** `TestAnArchiveDirectoryThatLosesFilesNeedsARestoreCommand`.

**What no fix can cover** is a history file that the archive has and that reading it does not show. That is a spool which was emptied only before the archiver's counters began, which they do again at each crash, promotion or reset, or after the last check, or
a `restore_command` that misses a file in transit. Proof: take two runs that differ only in k such restores, which take the timelines T+1 to T+k. The agent has three ways to learn of them.
The server's state is equal in both runs, because a restore never contacts it. Reading the archive gives equal results, by the premise. Writing does too, because a spool accepts any name. So the agent
acts alike in both. Whichever timeline it takes collides for some k, and if it takes none, it also refuses every failover in the run without restores. Stock PostgreSQL has the same limit. It is among the assumptions.

`servers/sealed-segment-differs.sh` archives through a script and has no `restore_command`, so its handoffs are declined. With one, its 14 handoffs pass. Probing with `archive_command` itself cannot replace that: a command that overwrites would destroy the restore's history file, and report success.
