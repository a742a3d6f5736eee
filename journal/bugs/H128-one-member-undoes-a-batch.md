# H128: one resource undid the cutover of its whole batch

**Found by** the run at full size.

**How it showed.** 142 databases moved, a few failed, and all were brought back. No batch moved at 60,000 requests/s.

**Cause.** The rendezvous counted a declined handoff as prepared, and gave up after 12 s. The lag and the prediction were checked after it. A decline that took over 3 s was never repeated.

**Fix.** No handoff holds writes until all are ready at the same time, and a failure is repeated alone. [batch-barrier.md](../batch-barrier.md) has the design.

**Test.** `TestABatchHoldsNoWriteUntilEveryResourceIsReady` on a lab, and `TestALargeBatchOnUnevenHostsMovesAndHoldsEachResourceOnce` in the simulation.

**Cost.** One more `catch_up` for each handoff. A batch with a blocking finding is declined after 15 s instead of 3 s. Copies stay paused while a batch waits.

**A slow target.** One slow disk of three also blocked a rollback for as long as it lasted, since a handoff promoted only the follower's primary. The source now [asks for a faster replica](../preparation-tail.md#another-replica),
and with flushes of 1.5 s that rollback took 1.8 s. `TestARollbackPromotesAnotherReplicaIfItsTargetDoesNotAnswer` and `ownership/retarget_test.go` cover it. The new target starts with cold buffers.

**A refused release.** At full size, a power loss undid a batch of 124. One member's release was refused, so its site elected another primary, and the leader dropped the order 0.3 s before its result came.
Without a result it assumed that the budget was gone, although the hold had taken 1.8 s. It now waits 2 s for that result (`TestACutoverWaitsForTheResultOfARefusedReleaseAndRepeatsIt`), which delays the undo by as much if the agent is dead.

**What remains is P4.** A member that has really used its share of the 5 s, by holds or by a failover, undoes the cutover. The promise requires that: a step that would exceed the limit aborts and rolls back.
