# W45: a Redis connection outlived its scripts

- **Found by:** A model tester.
- **Symptom:** ioredis remembers the scripts that it has sent on a connection. After a change of primary, its `EVALSHA` in a `MULTI` got `NOSCRIPT`, and the other commands were applied.
- **Cause:** An idle connection follows a failover, which carries no scripts. A handoff carries only those in the `ScriptCache` of the agent.
- **Fix:** A failover closes a connection that has used a script. So does a handoff, once the cache has evicted a script or skipped one over 1 MiB.
  The gate checks that again at the redirect, since the eviction can follow the capture. A new server process clears the cache and that state.
- **Test:** `TestAFailoverClosesAnIdleConnectionThatHasLoadedAScript` and `TestASessionWhoseScriptIsNotCarriedCannotMove`,
  `TestASessionDoesNotMoveWithoutAScriptThatIsEvictedAfterItsCapture`, `TestANewServerProcessClearsTheScriptCache`.
- **Cost:** Those clients reconnect after a failover, and past those limits also after a handoff or a graceful restart.
