# S34: a restore revived the used approval of a takeover

- **Found by:** A model tester.
- **Symptom:** The same takeover ran twice on one approval.
- **Cause:** That approval lies outside the migration state, and a store without the other site is never verified, which is when other approvals are dropped.
- **Fix:** Its digest includes the id of the last restore.
- **Rejected:** Refusing approvals in an unverified store, which would leave a restored survivor without a takeover.
- **Test:** `TestTheApprovalOfATakeoverEndsWithARestore`.
- **Cost:** In a store that has ever been restored, a pending approval of a takeover ends at the upgrade.
