# H176: a former primary kept a slot that was created just before its failover

- **Found by:** A model tester.
- **Symptom:** The slot retained WAL there. A new slot of that name was never copied to that replica, so every handoff to its site was declined. Its promotion would have served the old slot.
- **Cause:** A slot gets its marker in the next round, up to 1 s later. A standby takes a slot without one for a user's, and leaves it alone.
- **Fix:** When a former primary first follows another one, it marks such logical slots with an incarnation that no origin has. The next order or promotion drops them, and they are offered to nobody.
- **Rejected:** Marking them at the demotion. A primary that is elected again would then lose its new slots, and an adopted one that restarts all of them.
- **Test:** `TestAFormerPrimaryDropsTheLogicalSlotsThatItHasNeverReplicated`, and the tester's script.
- **Cost:** A slot whose finding was waived for a handoff is now dropped at the former primary too. Nothing had retained its catalog rows.
