# D60: a receiver of invalidations moves with another ID

- **Found by:** A model tester.
- **Symptom:** A RESP3 connection that was the target of `CLIENT TRACKING ON REDIRECT` stayed open through a handoff, and the ID that its client knew was no longer valid.
- **Cause:** Under RESP3 the receiver needs no subscription, so nothing in its own session marks it as immovable.
- **Open:** No fix was tried. Closing every connection that has asked for its ID would close unrelated ones, and `HELLO` returns the ID too.
- **Test:** `TestKnownBugAReceiverOfInvalidationsMovesWithAnotherID` is expected to fail.
