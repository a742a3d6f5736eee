# L29: `detach` left a Redis without snapshots

- **Found by:** A model tester.
- **Symptom:** A restart after the detach loaded a dump from before the adoption.
- **Cause:** A server that the agent had started kept `save ""`.
- **Fix:** The original settings travel with the configuration. A detach restores them on any process, keeps the append-only file,
  and starts a snapshot. Without a recorded rule, Redis's default applies.
- **Test:** `TestDetachGivesALaterPrimaryTheOriginalSnapshotRule`.
- **Cost:** None.
