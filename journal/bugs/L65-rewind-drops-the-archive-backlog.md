# L65: with `archive_mode = always`, a rewind left a gap in the archive

**Found by** a model tester.

**How it showed.** A primary with an archive backlog failed and was rewound. Four segments were not archived, and a restore had 0 of 6 rows.

**Cause.** `pg_rewind` removes the `.ready` files. In that mode no successor takes over the backlog.

**Fix.** The agent restores the `.ready` files of the segments before the fork. A full copy, which also follows a failed rewind, erased the segments too. Before either, the agent now links the
unarchived files into `pg_wal/siteshift_unarchived`. The next start offers those that belong to the repaired replica's history. The files of a timeline on which the server
may have run as a second primary are offered only up to the last one that the agent had noted, twice a second, while its own server ran. A model tester found that without
the note, a `pg_ctl start` at boot discarded the whole backlog. A later file is logged as a possible gap, although a standby that has received it archives it too.

**Test.** `TestASegmentBeforeTheForkStillAwaitsTheArchiverAfterARewind`, `TestACopyKeepsTheBacklogIfArchiveModeIsAlwaysUnlessASecondPrimaryWroteIt`,
`TestAManualStartDiscardsOnlyTheBacklogThatTheAgentHasNotSeen`.

**Cost.** The backlog occupies its disk space during the copy.
