# R8: Another cluster's backup was accepted

- **Found by:** A model tester.
- **Symptom:** It finalized the cluster for good.
- **Cause:** Only the site's name was compared.
- **Fix:** A backup names the hash of the cluster's first CA, and `control restore` refuses another without `--accept-other-cluster`.
- **Test:** `TestBackupAndRestoreBringBackASiteStore`.
- **Cost:** Backups of the first version name no cluster, and are still accepted.
