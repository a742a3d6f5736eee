# H71: A rehearsal did not end without the control nodes

- **Found by:** A model tester.
- **Symptom:** With no quorum at the source site, its proxies refused every call long after the rehearsal's duration.
- **Cause:** Only a new snapshot ended the refusal.
- **Fix:** The snapshot carries a deadline, at which each proxy serves again by itself.
- **Test:** `TestRefusalEndsAtItsDeadlineWithoutAnotherSnapshot`.
- **Cost:** A proxy whose clock is more than 2 s ahead ends its refusal early.
