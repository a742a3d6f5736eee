# D104: `evacuate` closed sessions that could not follow

- **Found by:** A model tester.
- **Symptom:** Without `--terminate-sessions` it exited with 0, and closed a session that had called `setseed` or used `CLIENT TRACKING`.
- **Cause:** Its inspection, which precedes every evacuation, stopped only for a session that blocks the drain, as that of a handoff does.
- **Fix:** It also stops for the effect `will_close`.
- **Remaining:** A session that gets such state between the inspection and the hold is closed, and named in the output. Aborting the hold for it would stall every other client in vain.
- **Test:** `TestASessionThatWouldBeClosedDeclinesAnEvacuation`, `TestAgentRestartsKeepPrimariesWithTheirDataAndClients`.
- **Cost:** An application that always has such a session needs `--terminate-sessions`.
