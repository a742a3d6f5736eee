# W41: a slot that was created again just before a handoff reverted to the dropped one

**Found by** a model tester.

**Symptom.** It returned 100 old changes, and the handoff back was declined.

**Cause.** The preflight compared only names.

**Fix.** A new slot counts as not copied until a round has dropped the copies of its name.

**Test.** `TestTheCopyOfADroppedSlotDoesNotCountForANewOneOfItsName`.

**Cost.** Each standby restarts for such a slot, as for any new one.
