# R39: a handoff that had lost the rows of unlogged tables exited with 0

- **Found by:** A model, by reading. The lab test of the warning required that exit code.
- **Cause:** The loss was one of the result's warnings, which decide no outcome. A script, and `migrate`, went on.
- **Fix:** The agent marks a loss that a primary has confirmed. The result lists it under `lost_data` and is `incomplete`, also for a rollback, a preempted command and an abort.
  Only the reported outcome changes, so the batch has no blocker, and its probation runs as after any cutover.
- **Test:** `TestACommandWhoseHandoffHasLostDataIsIncomplete`, and `checkReportedLoss` in a lab.
- **Cost:** None in time. If no primary answers within 1 s, the loss is unknown and stays a warning, as does one that an agent of 8fd8432b reports.
