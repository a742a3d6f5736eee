# C34: the mutant `no_barrier` saw no unsaved write

- **Found by:** Two runs of CI on a starved host.
- **Symptom:** The scenario paused both standby hosts again and again, until its 90 s had passed.
- **Cause:** It counted only writes that began after the injection had returned. The injection stops the eight processes at once, and then scans all processes three times for each server.
  The primary answers only until its lease lapses, 1 s after the stop. That the scans took longer is inferred from the logs; the test's output was lost.
- **Fix:** It counts from the stop.
- **Test:** `TestCheckerFailsOnBrokenBuilds/mutant/no_barrier`, with the same assertion.
