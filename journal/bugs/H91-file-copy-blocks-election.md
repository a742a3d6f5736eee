# H91: a dropped `FILE_COPY` database blocked the election after a site's restart

**Found by** a model tester, who attacked the fix of [L37](L37-repeated-file-copy.md) before its release.

**How it showed.** A database was created with `STRATEGY FILE_COPY` and dropped within a second. After a handoff and a restart of the new owner's hosts, all three replicas counted as lost.

**Cause.** The standbys saw no change in the list of databases, and ran no restartpoint. A promoted server needs that record too, until its first checkpoint ends after minutes.

**Fix.** A copy whose directory the replay drops again counts as repeatable. A new primary that still depends on such a record, as on that of a cancelled statement, runs a checkpoint after a second.

**Test.** `TestAFileCopyIsRepeatableOnceItsDirectoryIsDropped`, `TestAPromotedServerEndsItsDependenceOnAFileCopy`.

**Cost.** Each new primary reads its WAL since the last restartpoint once.
