# H7: a standby with a full disk won every election

**Found by** a model tester.

**How it showed.** Each promotion failed, and the same replica was appointed again.

**Cause.** The election had no memory of a failed promotion, and a timeline that one had begun outranked every other log.

**Fix.** Promises carry the number of failed promotions. That and a nearly full disk break ties. After two failures, a replica's unopened timelines yield to
a log that holds all that preceded them. A shorter log never wins.

**Test.** `TestAWinnerThatCannotOpenIsReplaced`, `TestAWinnerThatCannotOpenIsNotReplacedByAShorterLog`.

**Cost.** The replica that is passed over needs a rewind.

**Still open.** A replica that cannot open and alone has the longest log blocks an election that needs all three, until its disk has space. The promises are the same
if another disk is old and that log has the only copy of a saved write, so passing it over would lose that write (the second test).
`TestKnownBugTheLongestLogOnAFullDiskBlocksAnElectionThatNeedsEveryReplica` is the expected failure.
