# D50: reconnecting Redis clients were refused

- **Found by:** A model tester.
- **Symptom:** 150 workers that connect for each request got 1 to 4% errors at `maxclients 200`.
- **Cause:** A closed session holds its slot until the server has closed too.
- **Fix:** A new client waits up to 1 s for a slot.
- **Test:** `TestANewClientIsRefusedOnlyIfNoSlotCanBecomeFree`.
- **Cost:** A refusal takes that long.
