# H103: a hold held the requests that its drain waited for

- **Found by:** A model tester.
- **Symptom:** Django's `QuerySet.iterator()` outside a transaction made 6 of 12 cutovers abort, although each cursor lived for 50 ms.
- **Cause:** The drain waits for a session with a held cursor that cannot move, and the hold kept its `FETCH` and `CLOSE` from running.
- **Fix:** A session whose state blocks the handoff is exempt from the hold.
- **Test:** `TestADrainLetsASessionCloseTheCursorThatItWaitsFor`.
- **Cost:** Such a session is captured after each of its requests in the hold.
