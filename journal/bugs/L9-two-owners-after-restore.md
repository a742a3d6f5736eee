# L9: Restoring both stores after `finalize` gave two owners

- **Found by:** A model tester.
- **Symptom:** Each site had a writable primary.
- **Cause:** The finalized site became the owner without asking, and the source site won the tie of equal logs without looking at the other's finalization.
- **Fix:** A site never outranks a finalized one, a survey carries the finalization that any agent of the site knows, and a closed record stays closed.
- **Test:** `TestRecoveredRecordsKeepTheOwnerAndRaiseTheEpoch`.
- **Cost:** None.
