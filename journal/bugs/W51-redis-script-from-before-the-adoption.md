# W51: a Redis connection outlived a script from before the adoption

- **Found by:** A model tester.
- **Symptom:** `SCRIPT EXISTS` confirmed a script, the connection followed a handoff, and its next `MULTI` with that `EVALSHA` was applied in part.
- **Cause:** The agent carries only scripts whose text has passed its gate, and did not notice the use of others.
- **Fix:** A session records the unknown digests of `SCRIPT EXISTS`, and of `EVALSHA` inside `MULTI`. If at its capture the server has one that the agent still lacks,
  it is closed, as by a restart of Redis. A single `EVALSHA` does not count: drivers answer `NOSCRIPT` with the text, and a close would give them an error instead.
- **Test:** `TestAHandoffClosesOnlySessionsThatRelyOnADirectlyLoadedScript`.
- **Cost:** Those clients reconnect at the first handoff, unless the script is loaded once through a proxy.
