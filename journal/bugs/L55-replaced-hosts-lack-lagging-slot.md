# L55: replaced hosts got no copy of a lagging logical slot

**Found by** a model tester.

**Symptom.** After two replacements, one failover lost the slot.

**Cause.** That of L45, which was found at the same time.

**Fix.** See L45.

**Test.** `TestAFailoverToAReplacedHostKeepsAnIdleSlotAndNotADroppedOne`.

**Cost.** See L45.
