# H70: `detach` left a Redis unwritable

- **Found by:** A model tester.
- **Symptom:** With `min-replicas-to-write 1`, `detach` exited 5 at every attempt, and no write worked.
- **Cause:** The streams had ended, so the agent's `FUNCTION DELETE` and all direct writes got `NOREPLICAS`.
- **Fix:** The deletion lifts the write limits. A primary whose replicas are stopped gets the value 0, and the outcome says so.
- **Test:** `TestDetachLeavesAPrimaryWithoutReplicasWritable`.
- **Cost:** The operator has to set it again.
