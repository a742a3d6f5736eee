# Two holders of one advisory lock

- **Found by:** A model tester.
- **Symptom:** A second worker got a lock after a cutover while its holder was still at work.
- **Cause:** The cutover closed the holder's session, which released the lock.
- **Fix:** The next primary takes the lock before it admits anyone; see [session-state.md](../session-state.md).
- **Test:** `TestAdvisoryLocksHaveOneHolder`.
- **Cost:** One round trip between the sites in the hold.
