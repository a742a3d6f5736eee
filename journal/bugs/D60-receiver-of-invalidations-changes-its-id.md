# D60: a receiver of invalidations moves with another ID

- **Found by:** A model tester.
- **Symptom:** A RESP3 connection that was the target of `CLIENT TRACKING ON REDIRECT` stayed open through a handoff, and the ID that its client knew was no longer valid.
- **Cause:** Under RESP3 the receiver needs no subscription, so nothing in its own session marks it as immovable.
- **Fix:** The gate reads the ID in the replies to `CLIENT ID` and `HELLO`, also when it restores a session. A `REDIRECT` to it makes that session immovable.
- **Test:** `TestAHandoffClosesAReceiverOfInvalidations`.
- **Cost:** The receiver is closed even if the tracking has ended since.
