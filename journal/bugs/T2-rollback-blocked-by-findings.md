# T2: an empty unlogged table or a logical slot blocked a rollback

**Found by** a model tester.

**Symptom.** Ridge still served checkout after 33 s.

**Cause.** Both were blocking findings, and pinned calls followed ownership.

**Fix.** An empty table blocks nothing, slots and unlogged rows move with the primary, and pinned calls return regardless.

**Test.** `TestTheRecheckBlocksExactlyOnWhatAPromotionWouldLose`, `TestUnloggedRowsSurviveHandoffsInBothDirections`.

**Cost.** The other findings still keep ownership at the target until they are fixed or waived.
