# H165: a failed detach blocked the takeover

- **Found by:** A model tester, in the first fix of R52.
- **Symptom:** The owner's site was lost while a detach waited for a transaction. No command could then serve the resource.
- **Cause:** The detach marked the follower's record as detached before the owner's, even after the primary's agent had failed.
- **Fix:** That step only ends the follower's wait, so a takeover stays possible whenever the detach stops. It is skipped after a failure of the primary's agent.
- **Test:** `TestAnOwnerThatWaitsForBothSitesIsDetachedOnlyAfterTheFollower`.
- **Cost:** One optional field in the record.
