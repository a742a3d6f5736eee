# D7: Redis connections were closed needlessly

- **Found by:** A model tester.
- **Symptom:** An aborted handoff closed subscribers, and any handoff closed a limited user that had sent `HELLO SETNAME`.
- **Cause:** The seal closed every server connection, and the name was restored with `CLIENT SETNAME`.
- **Fix:** Since 8dfd4ee a subscriber keeps its connection. The name is restored with `HELLO`.
- **Test:** `TestRedisSubscriberSurvivesAnAbortAndIsClosedIfItMayMissAMessage`,
  `TestRedisNameFromHelloNeedsNoPermissionAtAHandoff`.
- **Cost:** None.
