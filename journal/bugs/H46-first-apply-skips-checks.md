# H46: The first `inventory apply` skipped its checks

- **Found by:** A model tester.
- **Symptom:** It reported no differences, and removed a primary and a standby.
- **Cause:** The first base is the control node's own file, which had been edited before its restart.
- **Fix:** The first apply is declined while an agent with an adopted replica, or a node that it would remove, polls with another digest.
- **Test:** `TestFirstInventoryChangeNeedsTheFileOfTheRunningAgents`, and `checkFirstChangeNeedsTheAgentsFile` in `test/e2e`.
- **Cost:** The control nodes must be restarted with the agents' file. Agents of the first version report no digest.
