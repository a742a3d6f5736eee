# W11: A restore during a stuck release served replaced cache values

- **Found by:** A model tester.
- **Symptom:** The restored site refused a release that it had accepted and written under, and the other reopened with its sealed contents.
- **Cause:** An acceptance was inferred from the timeline, which a cache lacks.
- **Fix:** Recovery also uses the restored record, and the last epoch and owner that each agent stores in `RESOURCE.route.json`.
- **Test:** `TestRecoveredRecordsKeepTheOwnerAndRaiseTheEpoch` and `TestLastRouteSurvivesARestartOfTheAgent`.
- **Cost:** The file is written in the background. The bug remains if every agent of the site dies before that write and the store is then restored from an earlier backup.
