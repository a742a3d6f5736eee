# T14: A rollback in a cut sent calls away from their data

- **Found by:** A model tester.
- **Symptom:** A working route answered only 503.
- **Cause:** Nothing checked where the batch's resources were.
- **Fix:** Such a rollback is declined without `--accept-outage`, and the dashboard asks for the same confirmation. See diagnosis.md.
- **Test:** `TestOnlyARollbackThatBreaksWorkingCallsNeedsConfirmation` and `TestStatusAndPageGiveTheSameDiagnosis`.
- **Cost:** Scripts need the flag.
