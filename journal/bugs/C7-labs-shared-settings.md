# C7: two tests failed when they ran together

- **Found by:** CI.
- **Symptom:** `TestOldPrimaryFollowsWithoutAShutdownARewindOrACopy` and `TestFollowerBeyondTheRetainedWALIsReportedAndReseeded` failed in one full run.
- **Cause:** Labs in one process shared a map of settings, so one test's settings reached the other.
- **Fix:** Each lab has its own map.
- **Test:** Those two, in the parallel run of `test/e2e`.
