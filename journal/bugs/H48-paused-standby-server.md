# A reader hung at a paused standby

- **Found by:** A model tester.
- **Symptom:** A statement at a read-only address waited for as long as its PostgreSQL was paused, while the agent kept running.
- **Cause:** The proxy watches only the agent, and the agent ignored the timeouts of its own queries.
- **Fix:** After 5 s of such timeouts, the agent closes the readers that are in flight, and admits none until the server answers.
- **Test:** `TestAStandbyIsSilentOnlyAfterUninterruptedTimeouts`, `TestReaderIsClosedWhileItsStandbyIsPaused`.
- **Cost:** A dump ends if its standby stalls for that long.
