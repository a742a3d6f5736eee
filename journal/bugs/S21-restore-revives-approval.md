# S21: Restoring both stores revived a used approval

- **Found by:** A model tester.
- **Symptom:** An approved cutover ran after the backups, and was rolled back. After their restore it ran again without a new approval.
- **Cause:** The backups held the approval as unused.
- **Fix:** The write that verifies a restored or new store of the home site drops the unused approvals.
- **Test:** `TestRestoreOfBothStoresRevivesNoUsedApproval`.
- **Cost:** Pending approvals must be given again after such a restore.
