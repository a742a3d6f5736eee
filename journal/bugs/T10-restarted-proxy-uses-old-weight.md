# T10: a restarted proxy routed by an outdated weight

- **Found by:** A model tester.
- **Symptom:** It sent calls to a site that had been rolled back. A wiped proxy routed as if there were no plan.
- **Cause:** The saved snapshot ended the wait for a control node.
- **Fix:** Only a received snapshot ends it, or 2.5 s. Without any snapshot the proxy answers 503. Cost: with every control node down, the first calls after a restart wait 2.5 s.
- **Test:** `TestRestartedProxyWaitsForTheCurrentWeights`, `TestProxyWithoutAnySnapshotSteersNoCall`.

The tester's two scripts give no verdict, because a rollback that a killed proxy has not acknowledged now exits with 5. Changed to accept that, both pass: no call
reached the rolled-back site in 11 restarts.
