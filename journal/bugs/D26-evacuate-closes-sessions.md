# D26: evacuate closed sessions unannounced

**Found by** a model tester.

**How it showed.** After a clean dry run it closed a transaction of 6 s and a session with a temporary view, named neither, and exited 0.

**Cause.** The switchover asked the gate nothing, and ended its drain after 1 s.

**Fix.** It inspects the sessions as a handoff's dry run does, is declined by one that blocks, and names it. Only `--terminate-sessions` closes it.

**Test.** "an evacuation is declined while it would lose something" in `test/e2e/restart_test.go`; `TestASwitchoverThatMayTerminateNoSessionReopensBehindALongTransaction`.

**Cost.** An evacuation can be declined.
