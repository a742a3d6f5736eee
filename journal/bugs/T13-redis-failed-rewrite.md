# T13: a failed rewrite blocked the way back

- **Found by:** A model tester.
- **Symptom:** The former primary never became healthy.
- **Cause:** The agent required the last rewrite to have succeeded. 8dfd4ee stopped checking at each reconnection, but a restarted
  agent still did.
- **Fix:** The status is ignored: Redis keeps a rewrite scheduled while its file depends on one.
- **Test:** `TestFailedRewriteDoesNotBlockAPromotion`.
- **Cost:** None.
