# S16: The audit log named the wrong actor for `rehearse stop`

- **Found by:** A model tester.
- **Symptom:** It named the operator who had started the rehearsal.
- **Cause:** The event had no attribution of its own.
- **Fix:** It has that of the stop.
- **Test:** `TestRehearsalStopIsLoggedUnderItsOwnActor`.
- **Cost:** None.
