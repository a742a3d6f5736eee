# W26: a dropped logical slot was back after a handoff

**Found by** a model tester.

**Symptom.** It retained WAL, and one that was created again under its name delivered older changes.

**Cause.** A drop reaches the standbys up to 1 s later, and the checks looked only for new names.

**Fix.** The preflight waits until the copies of a dropped slot are gone, and a drop after it aborts the handoff. For a failover, the gate holds its replies after a drop until the
site's standbys have dropped their copies.

**Test.** `TestTheRecheckBlocksExactlyOnWhatAPromotionWouldLose`, `TestAFailoverToAReplacedHostKeepsAnIdleSlotAndNotADroppedOne`.

**Cost.** Each reply costs one `stat` for each logical slot. A standby that does not answer delays the replies after a drop by 0.5 s.

**Still open.** For a direct client, whose reply no agent can hold, and if the standby that wins did not answer in that time.
`TestASlotThatADirectClientDropsStaysDroppedAfterAnImmediateFailover` expects that.
No fix is possible for the direct client: if the host fails just after the reply, the survivors hold the same bytes as without the drop, and discarding every copy would lose the other slots.

If the slot is created again while a standby is unreachable, that standby's old copy counts for the new slot. Its next round advances the copy to the new slot's position.
`TestAStandbyThatMissesADropHasTheNewSlotOfThatNameAfterItsNextRound` shows both. Waiting for every standby before a slot counts as replicated was rejected by reading: one stopped
replica would block each handoff.
