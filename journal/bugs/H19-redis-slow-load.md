# H19: a slow load never ended

- **Found by:** A model tester.
- **Symptom:** A long replay was killed, and a copy over a narrow link restarted every 2 s.
- **Cause:** A loading server answers only after 1,024 commands or 2 MB, and that counted as a failure.
- **Fix:** A start has no timeout, and continues under the next goal. Servers answer after each 16 KB of a snapshot.
- **Test:** `TestInterruptedStartIsContinued`, `TestStandbyAnswersWhileASnapshotArrivesSlowly`.
- **Cost:** None measured.

One large value was thought to silence the receiver still. It does not on Redis 7.0 or Valkey 9.1, as the second case of the latter test shows.
