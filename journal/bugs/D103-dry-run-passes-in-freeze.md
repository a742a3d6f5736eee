# D103: a dry run found no blocker in a freeze

- **Found by:** A model tester.
- **Symptom:** It exited with 0 and a warning, and the command with 3. A pause had the same effect.
- **Cause:** `stopOnRestriction` exempted dry runs.
- **Fix:** `finishDryRun` applies the same `findRestriction` as a step does.
- **Rejected:** Declining at the start. A dry run on the day before a nightly window must still find the other blockers.
- **Test:** `TestADryRunIsDeclinedByARestrictionAfterItsOtherChecks`. `TestFreezeDeclinesEveryStepForwardAndDelaysNoReturn` expected the warning, and now expects the decline.
- **Cost:** A declined dry run of one command prints no prediction. `--override-freeze` gives it.
