# L65: with `archive_mode = always`, a rewind left a gap in the archive

**Found by** a model tester.

**How it showed.** A primary with an archive backlog failed and was rewound. Four segments were not archived, and a restore had 0 of 6 rows.

**Cause.** `pg_rewind` removes the `.ready` files. In that mode no successor takes over the backlog.

**Fix.** The agent restores the `.ready` files of the segments before the fork.

**Test.** `TestASegmentBeforeTheForkStillAwaitsTheArchiverAfterARewind`.

**Cost.** None. A full copy, which also follows a failed rewind, still discards a backlog in that mode.
`TestKnownBugACopyDiscardsTheBacklogIfArchiveModeIsAlways` shows that nothing is retained, without running a copy.
