# H67: `detach` left slots that retained WAL for good

**Found by** a model, by reading.

**Symptom.** In a test, the slot of a standby that stayed stopped had a `restart_lsn`.

**Cause.** The primary created every adopted standby's slot again, and reserved its WAL at once.

**Fix.** A slot reserves WAL when its standby connects.

**Test.** `TestTheSlotOfAStandbyThatADetachStopsRetainsNoWAL`.

**Cost.** A standby whose agent is detached much later may lack WAL.
