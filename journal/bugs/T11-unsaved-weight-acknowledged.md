# T11: a proxy acknowledged a weight that it had not saved

- **Found by:** A model tester.
- **Symptom:** After a restart without control nodes it undid a rollback.
- **Cause:** The error of the save was only logged.
- **Fix:** It applies the weight, but sends no report until the routing version is on disk.
- **Test:** `TestUnsavedRoutingVersionIsNotAcknowledged`.
