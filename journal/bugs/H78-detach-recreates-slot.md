# H78: `detach` created the slot of a standby that it had stopped

**Found by** a model tester.

**Symptom.** The primary retained WAL without limit.

**Cause.** That of H67, which was found at the same time.

**Fix.** See H67.

**Test.** `TestTheSlotOfAStandbyThatADetachStopsRetainsNoWAL`.

**Cost.** See H67.
