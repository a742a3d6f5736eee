# C12: `make test` fails on two cores (open)

- **Found by:** A run of `make test` in a fresh clone, on two cores and without root.
- **Symptom:** Every package under `internal` passed. `TestTinyEstateMigratesWithoutViolation` in `bench/scale` then reported stalls of up to 21 s, and one of 7.7 s on an otherwise idle host.
  The packages under `test` come after it, and did not run.
- **Cause:** The estate's six hosts saturate two cores, and nothing aborts a handoff for a backlog (T3).
- **Attempts:** A quarter of the write probes failed in one run, and `GOMAXPROCS=1` in all three runs that finished. Neither change was kept.
  A profile has no dominant function in the nodes. The harness's six runs of `ss` a second took 9% of the two cores, and now share one. A run without `ss` passed (3.8 s), but two with the shared
  run failed on a loaded host (5.1 and 22 s). The first release's version of the test fails on two cores too, with timeouts of 20 s.
- **Test:** On two cores, that test marks its stall violations, and nothing else, as an expected failure. T3's expected failure in `test/e2e/slowtarget_test.go` shows the cause.
- **Since the controlled cutover:** Three runs on two cores, which other work also used, had no stall violation. Two passed, and one failed because the report had no latency samples. It stays open.
- **Once more:** One run on two cores of their own, with 3% steal time, passed in 180 s. Its longest stall in a cutover was 1.44 s.
- **A fresh clone of c19a5896, on two cores of its own and without root:** All packages outside `test` passed, `bench/scale` in 127 s, except one test that needed root (C36). Under `test`, `adoption`, `attached`, `compat`,
  `conformance` and `dashboard` passed. The run was stopped after two hours, during `e2e` and `fault`.
