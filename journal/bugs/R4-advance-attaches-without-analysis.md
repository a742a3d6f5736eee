# R4: An analyzed advance attached to one without analysis

- **Found by:** A model tester.
- **Symptom:** It exited with 0 although the target failed every call.
- **Cause:** Only the batch and the weight were compared.
- **Fix:** `--skip-analysis` and `--terminate-sessions` must match too.
- **Test:** `TestCommandWithOtherOptionsDoesNotAttach`.
- **Cost:** None.
