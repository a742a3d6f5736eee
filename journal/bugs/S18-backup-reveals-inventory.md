# S18: An operator read the inventory's passwords from a backup

- **Found by:** A model tester.
- **Symptom:** `inventory show` was denied, but `control backup` had the document.
- **Cause:** A backup held every key.
- **Fix:** Only an admin's backup has the inventory. Another says that it lacks it.
- **Test:** `TestOnlyAnAdminsBackupHasTheInventory`.
- **Cost:** If every control node's disk at both sites is lost, an operator's backup needs an `inventory apply` after its restore.
