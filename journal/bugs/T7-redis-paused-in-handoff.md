# T7: a paused Redis stalled its handoff

- **Found by:** A model tester.
- **Symptom:** Writes stopped for 10 s.
- **Cause:** Nobody pinged the server during a seal or a promotion.
- **Fix:** Since 8dfd4ee the supervisor watches it in both.
- **Test:** `TestAServerThatFreezesDuringItsSealFailsWithoutAReopeningAndASealedOneDoesNot`.
- **Cost:** None.
