# E5: CI skipped two tests

- **Found by:** A model, by reading.
- **Symptom:** `TestBadBuildOfAPinnedOperationIsRolledBackInTheWatch` and pgx's suite never ran in CI.
- **Cause:** Each needs a flag that nothing set.
- **Fix:** `.ci/run` runs both, beside the fault tests. The first now waits for a baseline against which 5% errors are significant.
- **Not covered:** CI leaves out pgx's `TestListenNotifyWhileBusyIsSafe`, which takes minutes through a proxy. Two tests that read `pg_stat_ssl` remain waived, since it describes the gate's connection.
