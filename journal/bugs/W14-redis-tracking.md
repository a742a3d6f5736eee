# W14: client-side caching lost its invalidations

- **Found by:** A model tester.
- **Symptom:** `CLIENT TRACKING ON BCAST PREFIX off` stayed connected without tracking.
- **Cause:** The mode was read from the last argument.
- **Fix:** It is read from the third.
- **Test:** `TestTrackingWithThePrefixOffIsImmovable`.
- **Cost:** None.
