# H94: a configuration change aborts a full copy of a Redis

- **Found by:** A model tester.
- **Symptom:** A full copy was aborted when the configuration changed.
- **Cause:** A change closes every replication connection, so that a replica has the change before any later write.
- **Open:** No fix was tried. Sparing a copy must keep that order.
- **Test:** `TestKnownBugAConfigurationChangeClosesACopy` is expected to fail.
