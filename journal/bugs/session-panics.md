# One session's panic ended the process

- **Found by:** A model's review. No trigger is known.
- **Cause:** Nothing on the database path recovered, and the reply path held the session's mutex without a deferred unlock.
- **Fix:** The event loop's handlers, the gate's and the relay's session goroutines, prepared connections, background scans and shared reads recover,
  log the stack, and fail only that session or read.
- **Test:** `TestAPanicClosesOnlyItsSession`.
- **Cost:** One deferred call for each event.
