# H7: a standby with a full disk won every election

**Found by** a model tester.

**How it showed.** Each promotion failed, and the same replica was appointed again.

**Cause.** The election had no memory of a failed promotion, and a timeline that one had begun outranked every other log.

**Fix.** Promises carry the number of failed promotions. That and a nearly full disk break ties. After two failures, a replica's unopened timelines yield to
a log that holds all that preceded them. A shorter log never wins.

A winner whose WAL disk is full also removes up to four of its oldest segments that no recovery, slot or archive needs. In a lab, all three hosts restarted, and the only longest log
was on a full tmpfs. The site was writable after 4.3 s, and without the removal it was not after 40 s (one run each).

**Test.** `TestTheWinnerOfAnElectionRemovesItsOldestWALFromAFullDisk`, `TestAFullDiskLosesOnlyWALThatNoRecoverySlotOrArchiveNeeds`,
`TestAWinnerThatCannotOpenIsReplaced`, `TestAWinnerThatCannotOpenIsNotReplacedByAShorterLog`.

**Cost.** The replica that is passed over needs a rewind. One that is over 128 MiB behind the last checkpoint of a winner with a full disk may need a copy.

**Still open.** A replica that cannot open and alone has the longest log blocks an election that needs all three, until its disk has space,
if it has no such WAL, has WAL summaries, is an unrecovered backup, or the full disk is not that of its WAL. The promises are the same
if another disk is old and that log has the only copy of a saved write, so passing it over would lose that write (the second test).
`TestKnownBugTheLongestLogOnAFullDiskBlocksAnElectionThatNeedsEveryReplica` is the expected failure.
