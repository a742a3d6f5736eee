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

## The only longest log

A replica that could not open, and alone had the longest log, still blocked an election that needs all three. Passing it over could lose the only copy of a saved write.
A reserved file would help only against a full disk, and cost every replica its space. Instead, after two failed promotions the other replicas fetch the rest of its WAL from its
agent before they promise, and then win the tie. They remember that peer from the previous election, since its promise completes the current one at once.

**Test.** `TestTheLongestLogOnAFullDiskIsPassedToAReplicaThatCanOpen`, and the last step of `TestWALIsRetainedByNeedAndStandbysAreCopiedOneAtATime`, whose server fails on an invalid setting.

**Limit.** Only WAL of the fetching replica's own timeline is passed on. A timeline that has opened is on a majority, so that fails only after a further fault, such as an old disk.
