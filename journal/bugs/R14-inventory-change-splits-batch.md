# R14: An inventory change took a resource out of a moved batch

- **Found by:** A model tester.
- **Symptom:** The rollback exited with 0 while the target site owned the resource.
- **Cause:** `inventory apply` accepted the removal of the graph node by which the plan lists it.
- **Fix:** It declines that for a batch that has begun.
- **Test:** `TestInventoryChangeKeepsTheResourcesOfABegunBatch` and `TestInventoryChangeThatTakesAResourceOutOfAMovedBatchIsDeclined`.
- **Cost:** None.
