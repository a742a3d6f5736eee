# L45: a failover to a replaced host lost an idle logical slot

**Found by** a model, by reading.

**Symptom.** In a test, a standby that was copied after the slot's `restart_lsn` never got the slot.

**Cause.** It lacked the WAL from there on, and waited for the consumer to advance.

**Fix.** It fetches those segments from its upstream or the primary, and installs them with the slot.

**Test.** `TestAFailoverToAReplacedHostKeepsAnIdleSlotAndNotADroppedOne`.

**Cost.** That WAL is transferred within the host's budget. As with a new slot, a failover before the installation leaves no slot, and the consumer gets an error.
