# W26: a dropped logical slot was back after a handoff

**Found by** a model tester.

**Symptom.** It retained WAL, and one that was created again under its name delivered older changes.

**Cause.** A drop reaches the standbys up to 1 s later, and the checks looked only for new names.

**Fix.** The preflight waits until the copies of a dropped slot are gone, and a drop after it aborts the handoff. For a failover, the gate holds its replies after a drop until the
site's standbys have dropped their copies.

**Test.** `TestTheRecheckBlocksExactlyOnWhatAPromotionWouldLose`, `TestAFailoverToAReplacedHostKeepsAnIdleSlotAndNotADroppedOne`.

**Cost.** Each reply costs one `stat` for each logical slot. A standby that does not answer delays the replies after a drop by 0.5 s.

**What that left open.** For a direct client, whose reply no agent can hold, and if the standby that wins did not answer in that time.
If the slot was created again while a standby was unreachable, that standby's old copy also counted for the new slot.

**Second fix: the WAL records each slot's existence.** The primary gives a slot a random incarnation, creates the replication origin `siteshift slot NAME INCARNATION`, and only after that is saved
writes the incarnation into the slot's marker, from where the copies get it. After a drop, the gate holds its replies until the origin's removal is saved. Every election
preserves saved WAL, so the winner drops each copy without an origin before it opens, whichever standby it is. Orders and the preflight compare incarnations too. An origin is a shared catalog row, so it needs
no database, no free replication slot and no cleanup in dumps. A logical message was rejected, because a successor would have to search WAL that it may have removed.

`DROP SUBSCRIPTION` holds the exclusive lock on the origins while it waits for its publisher, which can be the same server. By reading, the reply would have waited for that lock for good. After 200 ms the agent therefore
falls back to the first fix, an order to the standbys, and the next round removes the origin.

An empty marker of cc449ca matches any incarnation, and becomes `inherited`, so an upgrade restarts no standby. A detach removes the origins and the markers.

**Test.** `TestADroppedSlotStaysDroppedAfterAnImmediateFailoverToAStandbyThatGotNoOrder`, `TestAStandbyThatMissesADropGetsANewCopyForTheNewSlotOfThatName`,
`TestADropReachesTheStandbysWhileTheOriginsAreLocked`, `TestTheSlotsOfTheLastReleaseKeepTheirCopiesAndADetachRemovesOnlyTheOrigins`.

**Cost.** One catalog query a second while a resource has slots, one for each slot at a promotion, and one saved commit for each creation and drop. An absent standby no longer delays the replies after a drop.

**Not covered.** A client that bypasses the gate: if the host fails just after its reply, the survivors hold the same bytes as without the drop. And a failover to a standby that missed the order while the origins were locked.
