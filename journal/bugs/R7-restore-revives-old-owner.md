# R7: Restoring both sites gave resources back to the source site

- **Found by:** A model tester.
- **Symptom:** A moved batch was split after both stores were restored.
- **Cause:** Equal logs always went to the source site.
- **Fix:** The owner in the highest known epoch wins the tie. If either coordinator reports none, as the first version does, both use the old rule.
- **Test:** `TestRecoveredRecordsKeepTheOwnerAndRaiseTheEpoch`.
- **Cost:** None.
