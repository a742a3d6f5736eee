# H18: clients that only ping were misjudged

- **Found by:** A model tester.
- **Symptom:** A pooled connection was killed as direct, and a direct one was missed.
- **Cause:** Every connection whose last command could belong to a handshake was omitted, so the tracker forgot the gate's.
- **Fix:** Only connections that the engine has dialed are omitted.
- **Test:** `TestConnectionThatOnlyPingsIsListed`.
- **Cost:** A health check that pings the server directly counts as a direct client.
