# W45: a Redis connection outlived its scripts

- **Found by:** A model tester.
- **Symptom:** ioredis remembers the scripts that it has sent on a connection. After a change of primary, its `EVALSHA` in a `MULTI` got `NOSCRIPT`, and the other commands were applied.
- **Cause:** An idle connection follows a failover, which carries no scripts. A handoff carries only those in the `ScriptCache` of the agent.
- **Fix:** A failover closes a connection that has used a script.
- **Open:** A connection still follows a handoff if its script is over 1 MiB, or the cache (4,096 scripts, 8 MiB) has evicted it. No fix was tried: the state would have to list the hashes of its scripts.
- **Test:** `TestAFailoverClosesAnIdleConnectionThatHasLoadedAScript`; `TestKnownBugASessionMovesWithoutAForgottenScript` is expected to fail.
- **Cost:** Those clients reconnect after a failover.
