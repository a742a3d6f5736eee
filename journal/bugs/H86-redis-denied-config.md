# H86: denying `CONFIG` or `INFO` stopped a data Redis

- **Found by:** A model tester.
- **Symptom:** No reply was released, while `status` showed 6 healthy replicas.
- **Cause:** L15's fix ran only after a successful `CONFIG GET`, and its list lacked five commands.
- **Fix:** It also runs after a refusal, with those commands.
- **Test:** `TestOnlyTheAgentsCommandsAreAllowedAgain`.
- **Cost:** None.
