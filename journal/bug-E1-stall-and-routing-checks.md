# E1: the stall and routing checks are weaker than the promises

Judged by a model that did not write the change, by reading. No test was run.

**Verdict: open.**

In `test/fault/history/check_timing.go`, `checkStalls` ends a stall at any client's write and ignores gaps under 300 ms.
Its limit for one proxy applies to a single gap, and any overlapping fault switches it off. One stalled session passes.
`checkRouting` uses the command's `RoutedAt`, not HTTP requests, and skips a rollback that overlaps a fault with `ExemptsRouting`.
`bench/scale/report_commands.go` does judge single probes and real requests, but not in the fault scenarios.

**Still needed:** sum each session's held and refused time for each cutover, with no minimum gap. Exempt only a session whose own proxy or path failed.
Record HTTP requests at each proxy, and require every running proxy to answer from the source within 30 s of a rollback.
