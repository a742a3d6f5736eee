# H87: The end of a job could kill an unrelated process

- **Found by:** A model tester.
- **Symptom:** If the command had left its process group, another process could reuse that ID, and got the SIGKILL.
- **Cause:** W19's supervisor reaped the group's leader.
- **Fix:** The wrapper starts the leader, and reaps it after its last signal.
- **Test:** `TestGroupIDStaysReservedAfterItsLastMemberHasEnded`.
- **Cost:** One zombie process for each running job or hook.
