# L25: the WAL archive got gaps

**Found by** a model tester.

**Symptom.** After `detach`, `pg_upgrade` and a second adoption, a restore ended silently at the next handoff. A file that failed three times was dropped.

**Cause.** The archived position outlived its adoption, and only rose. A rejection was taken as a sign that the archive had the file.

**Fix.** Every adoption resets the position. A file counts as archived only if the archiver has taken it, or `restore_command` returns equal content. After three rejections
it becomes unconfirmed: a copy is retained, its name travels with the archived position, and each later primary offers it again. A first fix retried only the segments after an
accepted one, which left the oldest segment and the history files.

**Test.** `TestASecondAdoptionOffersExactlyTheHistoriesThatTheArchiveLacks`, `TestARejectedFileIsOfferedUntilTheArchiveTakesIt`,
`TestOnlyEqualContentInTheArchiveConfirmsARejectedFile`, `TestASegmentThatTheArchiveRejectsIsArchivedAfterALaterHandoff`.

**Cost.** With a command that rejects duplicates and no `restore_command`, each such file keeps a copy, and fails once in 51 minutes for good. After `detach` nothing offers the copies,
which stay in `pg_wal`. A primary of an earlier release drops the list.
