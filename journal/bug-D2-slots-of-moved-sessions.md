# New logins took the slots of moved sessions

- **Found by:** A model tester.
- **Symptom:** At `max_connections`, established sessions were closed and excess logins succeeded.
- **Cause:** Any login could close the prepared connection of a session that was idle at its proxy.
- **Fix:** Sessions claim theirs within 2.5 s, and a new login closes none for 3 s.
- **Test:** `TestANewLoginDoesNotTakeTheSlotOfAMovedSession`.
- **Cost:** A login to a full server waits for up to 3 s after a handoff. A session without a prepared connection has no slot kept.

**Open.** After an `evacuate` at `max_connections`, a login can take an idle session's slot for 2.5 s. The successor is chosen after the seal, so nothing is prepared there.
That session gets `57P03` (`TestANewLoginAndTheSlotOfASessionThatMovesUnprepared`, an expected failure).
