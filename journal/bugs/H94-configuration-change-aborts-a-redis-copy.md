# H94: a configuration change aborts a full copy of a Redis

- **Found by:** A model tester.
- **Symptom:** A full copy was aborted when the configuration changed.
- **Cause:** A change closes every replication connection, so that a replica has the change before any later write.
- **First designs:** Redis sends the snapshot and the later writes over one connection:

| Design | Why it was rejected |
|---|---|
| Spare the connection | The replica would save writes without the change before them, such as a revoked password, and could win an election. |
| Close it at the end of the snapshot | The agent would have to parse the snapshot's framing. The replica is copied again anyway if the writes during the copy exceed the backlog of 16 MB. |

- **Fix:** Both objections to the second design were wrong. After a diskless snapshot, Redis sends nothing until the replica's first `REPLCONF ACK`, so that marks the end
  without any parsing. The upstream's agent withholds it, and closes only the replica's side. Its connection to the server stays open for 5 s, and since Redis 7 the
  backlog keeps whatever such a connection has not been sent. The replica connects again, takes the configuration, and continues from the snapshot.
- **Test:** `TestCopySurvivesAConfigurationChangeAndGetsItBeforeAnyLaterWrite`, with 6.4 MB of writes and a backlog of 16 kB.
- **Found later:** A copy was spared only from its first byte, and a large server forks for long before that. It is now spared from the reply `FULLRESYNC`, which precedes the fork.
  A change before that reply costs only a new handshake, and must: the snapshot could then hold later writes. `TestACopyIsSparedFromBeforeItsFork`.
- **Cost:** For those 5 s, `INFO` counts one replica too many. A change that restarts the replica still costs a copy.
