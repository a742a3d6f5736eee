# W12: a scan missed keys across a handoff

- **Found by:** A model tester.
- **Symptom:** `SCAN` and its siblings ended without returning every element.
- **Cause:** A cursor depends on the hash seed of one process.
- **Fix:** Since 8dfd4ee a cursor carries the epoch, and the scan starts again in another.
- **Test:** `TestRedisSessionsGetTheAnswersOfOneServer/scans`.
- **Cost:** Repeated elements. A cursor inside a script is not covered.

**Open.** A cursor that passes through a script still misses elements (an expected failure in the same test). The gate cannot tell which argument it is. On Redis 7.0:

| Attempt | Result |
|---|---|
| Replace `redis.call` for all scripts | The table is read-only. |
| Prefix each script with a wrapper | It runs, but the client's `EVALSHA` then gets `NOSCRIPT`, and a function library is stored data. |
| Give all replicas one hash seed | Redis has no such setting. Valkey 9.1 has `hash-seed`, which made two servers agree on `SCAN`, but not on `SSCAN`. |
