# S12: one Redis connection grew the agent

- **Found by:** A model tester.
- **Symptom:** 600 MB of unanswered `EVAL` commands stayed in memory.
- **Cause:** Each kept its own copy of the script, without a bound.
- **Fix:** They share one copy, and at 32 MiB further requests wait for a reply.
- **Test:** `TestUnansweredCommandsOccupyBoundedMemory`.
- **Cost:** A client that sends that much before it reads anything stalls.
