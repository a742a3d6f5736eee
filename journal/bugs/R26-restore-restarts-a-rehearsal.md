# R26: Restoring both stores restarted a stopped rehearsal

- **Found by:** A model tester.
- **Symptom:** Both backups were taken during a rehearsal of 24 h, which was then stopped. After their restore, the source site answered 503 again.
- **Cause:** The restored state had the running rehearsal, and no other copy knew of its end.
- **Fix:** The home site ends a running rehearsal, with a warning, when it continues from a restored or lost store.
- **Test:** `TestRestoreOfBothStoresRestartsNoStoppedRehearsal`.
- **Cost:** A rehearsal that was not stopped ends too.
