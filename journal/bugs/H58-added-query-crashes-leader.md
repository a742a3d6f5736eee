# H58: An added Prometheus query crashed the leader

- **Found by:** A model tester.
- **Symptom:** `inventory apply` during an analysis caused an index out of range.
- **Cause:** The counts of violations were sized once for each step.
- **Fix:** They start again whenever the queries change.
- **Test:** `TestQueriesMayChangeDuringAnAnalysis`.
- **Cost:** None.
