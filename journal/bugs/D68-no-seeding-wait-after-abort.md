# D68: The first `migrate` after an abort did not wait for seeding

- **Found by:** A model tester.
- **Symptom:** If its first batch was still being copied, it exited with 3.
- **Cause:** The mode stays `aborted` until the next advance, and `waitForSeeding` returned at once in that mode.
- **Fix:** The state and the status hold the id of the last abort. `migrate` ignores the one that preceded it, and any other ends its wait.
  With a control node of d60c6e8, which omits the id, it behaves as before.
- **Test:** `TestFirstMigrationAfterAnAbortWaitsForSeedingUntilAnotherAbort` and `TestStatusIdentifiesEachAbort`.
- **Cost:** The optional field `abort_id`.
