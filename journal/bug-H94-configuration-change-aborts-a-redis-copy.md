# H94: a configuration change aborts a full copy of a Redis

- **Found by:** A model tester.
- **Symptom:** A full copy was aborted when the configuration changed.
- **Cause:** A change closes every replication connection, so that a replica has the change before any later write.
- **Open:** No fix was built, since each design risks more than the repeated copy costs. Redis sends the snapshot and the later writes over one connection:

| Design | Why it was rejected |
|---|---|
| Spare the connection | The replica would save writes without the change before them, such as a revoked password, and could win an election. |
| Close it at the end of the snapshot | The agent would have to parse the snapshot's framing. The replica is copied again anyway if the writes during the copy exceed the backlog of 16 MB. |

- **Test:** `TestKnownBugAConfigurationChangeClosesACopy` is expected to fail.
