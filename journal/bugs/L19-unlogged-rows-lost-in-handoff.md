# L19: an unlogged table that was filled during a handoff was emptied

**Found by** a model tester.

**Symptom.** The handoff exited with 0.

**Cause.** The check ran only before the hold.

**Fix.** It is repeated after the drain and after the seal, and a handoff transfers up to 1 GiB of unlogged relations.

**Test.** `TestTheRecheckBlocksExactlyOnWhatAPromotionWouldLose`, `TestUnloggedRowsSurviveHandoffsInBothDirections`.

**Cost.** The comparison of their pages adds to the stall.
