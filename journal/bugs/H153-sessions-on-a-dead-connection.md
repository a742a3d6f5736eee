# H153: sessions stayed on a dead connection to the gate

- **Found by** a model tester, with two paths between the sites.
- **Symptom.** After one path failed, its open transactions kept their locks, and its pooled sessions hung, although the proxy used the other path.
- **Cause.** The gate counted the silence of each proxy, so any of its connections reset the count. The proxy kept a retired connection for as long as it had sessions.
- **Fix.** The gate counts the silence of each connection. The proxy resets a connection that has had no input for 3 s while a newer one to that gate works, which also discards its unsent requests.
  If both have the same address, it adds the length of the outage, since a kernel before 6.15 can back off for that long.
- **Cost.** The idle sessions of a failed path are closed. Moving them would need a protocol that resumes a stream. A request that is sent on one meanwhile has an unknown outcome.
- **Test.** `TestSessionsOfAFailedPathEndAlthoughTheirProxyHasAnother`. Both of the tester's scripts failed before, and pass.

The first version closed healthy sessions on a slow path, where a second connection's heartbeats had hidden [C30](C30-heartbeat-behind-a-pipeline-under-the-race-detector.md). An experiment for that bug showed it.
