# H54: A rollback did not cancel a running hook

- **Found by:** A model reviewer, by reading.
- **Symptom:** An `after_100` command went on scaling the source site down after the traffic had returned, and its undo waited for up to the hook's timeout.
- **Cause:** Only the timeout and the end of the leader's term ended a call.
- **Fix:** A command is killed once its batch is below its stage and no advance waits for it.
  A call whose hook has just left the inventory fails, where it would have crashed the leader.
- **Test:** `TestRollbackKillsARunningHookAndUndoesIt`.
- **Cost:** A webhook is still awaited: cancelling the request would not stop its receiver, and the undo could overtake it.
