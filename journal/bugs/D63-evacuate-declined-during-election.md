# D63: `evacuate` reported no change while its election went on

- **Found by:** A model tester, by reading the code.
- **Symptom:** If the election took over 30 s, the command exited with 3, which means that nothing has changed, although the primary had stepped down.
- **Cause:** The agent reported the end of its wait like a failed check.
- **Fix:** It marks the primary as `is_unsettled`, and the command exits with 5.
- **Test:** `TestEvacuateIsDeclinedOnlyIfNoElectionHasBegun`, for the exit code. No test holds an election for 30 s.
- **Cost:** One optional field. An agent of an earlier release still causes exit code 3.
