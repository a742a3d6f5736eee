# H108: every handoff aborted if all unlogged tables were outside the default tablespace

- **Found by:** A model tester.
- **Symptom:** Each cutover or rollback held writes, sealed, and aborted with `manifest.json: no such file or directory`.
- **Cause:** Only a staged file under `base` created the manifest's directory.
- **Fix:** The directory is created with the manifest.
- **Test:** `TestATransferNeedsNoFileInTheDefaultTablespace`.
- **Cost:** None.
