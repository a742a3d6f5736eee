# R12: replanning moved most pending members

- **Found by:** A model tester.
- **Symptom:** The same traces with `--previous` moved 89% of them.
- **Cause:** Only begun batches were kept, and the search started again for the rest.
- **Fix:** A revision keeps the pending batches unless `--from-scratch` is given ([plan-revision-and-defaults.md](../plan-revision-and-defaults.md)). The tester's input now moves 0 of 86.
- **Test:** `TestRevisionIsStableAndExplainsEveryChange`.
