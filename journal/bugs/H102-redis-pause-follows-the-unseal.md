# H102: a delayed `CLIENT PAUSE` could follow the unseal

- **Found by:** A model tester, from reading. It was not seen on a cluster.
- **Symptom:** A stock Redis that ran a slow command read a `CLIENT UNPAUSE` before an earlier `CLIENT PAUSE` of another connection, and took no more writes.
- **Cause:** After a seal has timed out and its handoff has been aborted, the agent sends those two commands on different connections.
- **Fix:** The unseal first completes one round trip, during which the server reads every connection that has input.
- **Test:** `TestUnsealEndsAPauseThatTheServerReadsAfterItsFirstCommand`.
- **Cost:** One local round trip.
