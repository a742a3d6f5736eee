# L38: a standby acknowledged commits after a damaged record that it had received

**Found by** a model tester, who attacked the fix of L3.

**How it showed.** One sector that a returning standby still needed was zeroed on the primary. With the other standby down and the link cut, one kill left 0 of 5 later rows.

**Cause.** A WAL sender checks nothing, and a WAL receiver acknowledges before the replay reads. Both logs ended at the sector.

**Fix.** The agent checks each record before it forwards the acknowledgement. A damaged one ends the stream, and the standby is copied if the next stream
does not advance its replay. A first version checked only the backlog of a new stream, so both standbys acknowledged a sector that was zeroed before a running sender read it.

Both standbys may need that copy, so each keeps its data until the primary has completed a checkpoint after the damage. A damaged record before the last checkpoint no longer ends a log.

**Test.** "damaged backlog" and "damaged stream" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`; `TestADamagedSectorIsFoundUnlessTheReplayHasPassedIt`;
`TestRecordsThatArriveAfterTheEndWasFoundAreNoGap`.

**Cost.** A standby reads all WAL once more, [usually in its agent's memory](../fleet-wake-ups.md). If no standby has the damaged record
intact, commits wait until one is copied.
