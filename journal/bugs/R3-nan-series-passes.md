# R3: A NaN series passed

- **Found by:** A model tester.
- **Symptom:** A query passed although one of its series was 0/0.
- **Cause:** NaN values were dropped if another series had a number.
- **Fix:** Any NaN blocks the stage.
- **Test:** `TestQueryFailsAtItsThirdViolationInARowAndBlocksWithoutAValue`.
- **Cost:** A query with a harmless NaN must filter it out.
