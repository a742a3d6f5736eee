# H5: blocked workers overloaded a handoff

- **Found by:** A model tester.
- **Symptom:** With 1,000 idle `BRPOP` workers a handoff emptied the cache.
- **Cause:** Each session opened a connection and ran `CLIENT LIST`, which is quadratic.
- **Fix:** Sessions share batches on the agent's connection. A failure is retried, since a close could lose an element.
- **Test:** `TestRedisWorkersAreUnblockedWithoutOwnConnectionsOrPermissions`.
- **Cost:** On an overloaded host, thousands of workers can still make a drain abort, without loss.
