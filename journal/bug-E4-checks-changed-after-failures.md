# E4: checks that were changed after failures

Judged by a model that did not write the change, by reading. No test was run.

**Verdict: open.**

| Check | Evidence | Still needed |
|---|---|---|
| Demo probes (19a71da) | `internal/lab/load/generator.go` scales the probes with `--rate`; no limit changed | Nothing |
| `no_barrier` (5da1a62) | Not in the short set of `test/fault/mutants_test.go` | Make it independent of timing, and restore `isShort` |
| Exit check (d9b17d4) | `waitForRecovery` in `test/fault/cluster_test.go` accepts a process that exits and is restarted | Fail on an exit that no fault or handoff explains |
| Clock skew (11e7c48) | `bench/scale/report_commands.go` omits only the 250 ms before the next command | Nothing |
| Scale load (777a99d, 453fdba, 4bda43c) | By the commit messages: more instances, less skew, a ramp and bounded open requests | Run the earlier load, or state that it is not supported |
| Soak WAL (7456d97, cb4c1e9) | Shorter retention, and one history file for each promotion | Nothing |
| Soak (8dfd4ee) | `bench/soak/sample.go` sums goroutines, descriptors and backends by site, except for proxies. `main.go` fixes the pool sizes and reads the stores twice | Also judge each process, take more store samples, and run with growing pools |
| Latency rule (4b9444b, df5b7ea, 8dfd4ee) | The ratio rose from 1.25 to 2. Two limits of `TestRegressionsFail` in `internal/rollout/canary/canary_test.go` rose from 50 to 150 and from 500 to 2,500 calls | Restore the ratio and both limits, or keep the earlier cases as expected failures |
| Bad build (8dfd4ee) | Its default delay in `test/e2e/analysis_test.go` rose from 150 ms to 1 s | Restore 150 ms |
| Epoch check (8dfd4ee) | `test/fault/history/check_database.go` drops every write with epoch 0, also for PostgreSQL | Drop them only for Redis |

Not judged: the archive fixture, and most unit, adoption and compatibility tests that 8dfd4ee changed.
