# R45: `rehearse` attached to a rehearsal of another duration

- **Found by:** A model tester.
- **Symptom:** `rehearse --duration 1h` exited with 0 after 8 s.
- **Cause:** `attachCommand` did not compare `Duration`.
- **Fix:** It does, so the second command is declined, and names the running one.
- **Test:** `TestARehearsalAttachesOnlyToOneOfItsDuration`.
- **Cost:** To attach again, repeat the same duration.
