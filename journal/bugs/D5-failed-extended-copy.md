# A failed extended COPY closed the connection

- **Found by:** A model tester.
- **Symptom:** A `COPY FROM STDIN` that a trigger refused ended the session without its error.
- **Cause:** The gate assumed that `COPY` consumes the pending Sync. One that fails before it reads leaves it to be answered.
- **Fix:** The gate counts those Sync messages and accepts their answers. A capture first reads any that are still due.
- **Test:** `TestAFailedExtendedCopyGetsTheRepliesOfADirectOne`.
- **Cost:** None.
