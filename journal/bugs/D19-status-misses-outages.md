# D19: `status` only warned while no write could be saved

- **Found by:** A model tester.
- **Symptom:** With both standbys paused every write hung, and dead proxies were not listed.
- **Cause:** A writable primary counted as working, and proxies were not diagnosed.
- **Fix:** An owner without a healthy majority is a critical problem that names the replicas, also while the former owner rejoins. For proxies and weights, see diagnosis.md.
- **Test:** `TestEachStateHasItsProblemsAndNextActions`.
- **Cost:** None.
