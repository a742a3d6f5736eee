# H50: an interrupted copy left the append-only file off

- **Found by:** A model tester, by reading.
- **Symptom:** A standby that then continued without a copy would never acknowledge again.
- **Cause:** Redis stops the file for a copy but keeps the setting, so setting it again does nothing.
- **Fix:** The agent reads the file's state, and turns the setting off and on.
- **Test:** `TestStandbyIsPersistentAgainAfterAnInterruptedCopy`.
- **Cost:** None.
