# E5: CI skips two tests

Judged by a model that did not write the change, by reading. No test was run.

**Verdict: open.**

`TestBadBuildOfAPinnedOperationIsRolledBackInTheWatch` in `test/e2e/analysis_test.go` needs `-analysis-rate`, and `test/compat/pgx_suite_test.go` needs `-pgx-packages`.
Neither `.ci/run` nor the `Makefile` sets them. The waiver is narrow: the waived tests read `pg_stat_ssl`, which describes the gate's connection.

**Still needed:** in `.ci/run`, run the first with `-analysis-rate`, and run `scripts/run-pgx-suite`.
