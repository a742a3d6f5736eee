# L13: a handoff discarded a popped element

- **Found by:** A model tester.
- **Symptom:** A connection that had once used `SUBSCRIBE` or `CLIENT REPLY` lost the reply of a `BLPOP` at a handoff.
- **Cause:** The gate stopped matching replies to commands, and then took the session for idle.
- **Fix:** 8dfd4ee tracks subscriptions. The gate now also emulates `CLIENT REPLY`, so the server always replies. Only a
  successful `MONITOR`, or an `EXEC` with `HELLO` or a subscription, ends the matching, and a later command keeps such a session
  in flight.
- **Test:** `TestUnansweredCommandIsInFlightAfterAnyEarlierCommand`, `TestRedisReplyModesAnswerAsTheServerDoes`.
- **Cost:** Such a session blocks a handoff like an open transaction, and is named.
