# R38 and D95

## `residual` missed a `LISTEN` in stored code (R38, fixed)

- **Found by:** A model, by reading.
- **Cause:** Between two captures, the gate followed a session's channels only by command tags ([R30](R30-residual-misses-a-blocked-worker.md)).
- **Fix:** The scan of stored code notes `LISTEN` and `UNLISTEN`. Once a session's SQL has reached such code, the gate checks its channels after its commands, as after `UNLISTEN`.
- **Test:** `TestAListenerOfStoredCodeIsResidualTraffic`.
- **Cost:** Up to one query a second in each such session. A first call before the gate has read that code is still missed until the next capture.

## `onboard` misses a short direct connection (R38, open)

Before `onboard`, the server has its own listeners, and shows only its present connections (`TestOnboardingSeesADirectClientThatLeavesBetweenTwoSamples`). `pg_stat_database.sessions` counts past ones, but names no user,
so an allowed exporter would block like an application. `log_connections` would change the operator's log, which may go to syslog. Both were weighed by reading.

## A traced job cannot use a debugger or a set-group-ID helper (D95, open)

A process has one tracer, and the kernel grants no privilege under an unprivileged one (`TestADebuggerCanTraceAProcessOfAJob`). [W19](W19-job-at-both-sites.md) lists the other ways to end a job's descendants, which need root or have the same limit.
Detaching from such a helper would let it outlive the lease, which is what `--untraced` asks for.
