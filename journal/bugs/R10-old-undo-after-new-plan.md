# R10: An old undo ran at weight 100 after a new plan

- **Found by:** A model tester.
- **Symptom:** It scaled the target site down.
- **Cause:** Hooks are kept by batch name, and the new plan renamed the batch.
- **Fix:** `apply` declines to change a batch that has a hook to undo.
- **Test:** `TestPlanKeepsABatchWhoseHookIsNotUndone`.
- **Cost:** A failing undo must be repaired or removed first.
