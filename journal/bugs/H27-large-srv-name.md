# H27: an SRV name with 200 targets never resolved

- **Found by:** A model tester.
- **Symptom:** Every call got 503.
- **Cause:** The targets were looked up in turn, within 4 s.
- **Fix:** 32 lookups run at once.
- **Test:** `TestTargetsOfAnSRVNameAreResolvedConcurrently`.
