# L3: a short promotion won the next election

**Found by** a model tester.

**How it showed.** One zeroed WAL sector and a power loss left 0 of 200 saved rows.

**Cause.** The promise came from the last segment alone. Recovery stopped at the sector, and the timeline that it began there outranked the intact logs.

**Fix.** Before it promises, a replica reads every record from its replay position to the end, and counts as an empty disk if one is missing.
The agent stores the lowest permitted fork before each promotion, so a timeline that still begins short is stray (L5).

A first version took damage near the end of the log for its end. The stream then filled the gap, and the replica replayed its own unsaved records beyond
the fork. A replica with records after a gap is now copied if the timeline has changed.

Damage in the last records looks like the end of the log. That is harmless after a crash, since the election then needs every replica. A primary that its
agent has demoted kept its vote, however, and now compares its log with the last position on a majority. A damaged length field passed for a record that is
flushed in part. Such a record must now end at a page boundary, agree with the next page's header, and have no valid record inside its first page.

**Test.** `TestADeposedPrimaryLosesItsVoteIfItsLastSavedRecordIsDamaged`; `TestADamagedLengthIsNotTakenForAPartlyFlushedRecord`;
`TestADamagedSectorIsFoundUnlessTheReplayHasPassedIt`; "damaged sector" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`.

**Cost.** A stopped replica reads its WAL since the last checkpoint before it promises. Each promotion has one more durable write, inside a handoff's stall.
