# W103: an invalidated slot vanished at a failover, and blocked every handoff

- **Found by:** A model tester.
- **Symptom:** `max_slot_wal_keep_size` had invalidated the slot of a stopped consumer. After a failover, that created it anew and skipped a row without an error. Each handoff waited 15 s for copies that never came, and was declined.
- **Cause:** The primary's order omitted an invalid slot, which the standbys took for a drop. The preflight counted it as a slot to be copied.
- **Fix:** Every recorded slot that the order lacks is named as lost, so the next primary creates a placeholder, as in [L98](L98-promoted-replica-lacks-slot.md). A slot that is invalid from the start is recorded too.
  The preflight treats it like a placeholder. This replaces the primary's query for placeholders.
- **Test:** `TestAConsumerCannotCreateAnInvalidatedSlotAfterAPromotion`. The tester's script passes with a failover and with a handoff, which moved.
- **Cost:** While such a slot or a placeholder exists, the rounds continue, and each promotion asks for offers.
