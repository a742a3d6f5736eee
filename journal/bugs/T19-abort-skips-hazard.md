# T19: `migrate abort` rolled back to a site with no instance

- **Found by:** A model tester.
- **Symptom:** It exited with 0, and every call got 503.
- **Cause:** The abort became a rollback only after the check for harmful rollbacks.
- **Fix:** The home site checks it as that rollback, and declines it without `--accept-outage`.
- **Test:** `TestAbortThatBreaksWorkingCallsNeedsConfirmation`.
- **Cost:** None.
