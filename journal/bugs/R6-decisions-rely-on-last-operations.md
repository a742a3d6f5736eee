# R6: Decisions relied on the last 64 operations

- **Found by:** A model tester.
- **Symptom:** A restore repeated an old rollback, a forced move dropped one, and a long command lost its result.
- **Cause:** Each searched a list that was evicted in order of creation.
- **Fix:** The state keeps the last version that both sites confirmed. A restored site shares no rollback from its backup until it has compared that version, and drops them if it is later. A deposed home site keeps every lower weight. Results are evicted in the order in which they ended.
- **Test:** `TestRestoreRepeatsNoExecutedRollbackAndKeepsANewOne`, `TestForcedMoveKeepsEveryLowerWeightOfTheFormerHome` and `TestResultOutlastsTheCommandsThatEndedBeforeIt`.
- **Cost:** New optional fields in the state.
