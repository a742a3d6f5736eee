# W30: a marker reverted `CONFIG SET maxmemory`

- **Found by:** A model tester.
- **Symptom:** On a full server the command returned OK, and the old limit came back.
- **Cause:** The agent read the limit, and wrote it back a round trip later.
- **Fix:** The lifting pipeline reads the limit again, and a changed value is restored.
- **Test:** `TestConcurrentChangeOfALiftedLimitIsKept`.
- **Cost:** The old limit can apply for one more round trip.
