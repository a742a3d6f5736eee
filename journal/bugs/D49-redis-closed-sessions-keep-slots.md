# D49: closed Redis sessions kept their slots

- **Found by:** A model tester.
- **Symptom:** After a dry run or a handoff, 50 of 120 new connections were refused at `maxclients 200`.
- **Cause:** D40's fix kept the slot of every captured session, even if its client had left.
- **Fix:** Only a redirected session keeps one, and a new client waits for a kept slot.
- **Test:** `TestANewClientIsRefusedOnlyIfNoSlotCanBecomeFree`.
- **Cost:** That wait is up to 1.5 s.
