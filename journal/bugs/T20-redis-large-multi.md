# T20: a large MULTI aborted every handoff

- **Found by:** A model tester.
- **Symptom:** Pipelined transactions of 50,000 commands never drained.
- **Cause:** A hold admitted a command of an open `MULTI` only after all earlier ones were answered.
- **Fix:** It admits them until one that may end the transaction has been sent.
- **Test:** `TestAHoldAdmitsThePipelinedCommandsOfAnOpenMulti`.
- **Cost:** None.
