# D46: A batch counted as reversible while a direct client blocked its rollback

- **Found by:** A model tester.
- **Symptom:** After `onboard --reopen`, `status` listed no problem, and every rollback was declined.
- **Cause:** Only a handoff checked the direct clients.
- **Fix:** An agent reports a blocking one with its replica's status.
- **Test:** `TestBatchIsNotReversibleWhileItsOwnerHasADirectClient`.
- **Cost:** None.
