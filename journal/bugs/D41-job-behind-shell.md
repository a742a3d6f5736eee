# D41: A job's worker behind a shell had no time to stop

- **Found by:** A model tester.
- **Symptom:** It got SIGKILL right after SIGTERM.
- **Cause:** The wrapper waited only for the shell.
- **Fix:** It waits for every descendant, until the lease ends.
- **Test:** `TestDescendantMayUseTheRestOfTheLeaseToStop`.
- **Cost:** None.
