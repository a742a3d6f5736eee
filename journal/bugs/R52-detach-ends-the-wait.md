# R52: a detach ended the wait for both sites unknown to the other

- **Found by:** A model tester.
- **Symptom:** After a detach during a link cut, a takeover reported no loss, and 719 of 752 confirmed writes were gone.
- **Cause:** The owner must wait for as long as the follower's record says so. A detach ended the wait at the owner first.
- **Fix:** If the owner waits, the follower's record first gives up its wait until its role changes. Otherwise the detach is declined. The owner's agent checks that too, and the store rejects a detach that a new wait has overtaken.
- **Rejected:** Detaching the follower's record first, which was the first fix and caused H165.
- **Test:** `TestAnOwnerThatWaitsForBothSitesIsDetachedOnlyAfterTheFollower`, `TestATakeoverLosesOnlyTheReportedWritesAndTheLostSiteReturns`.
- **Cost:** Such a detach needs an upgraded agent and the store of the other site, or a takeover first. If it fails after its first step, the owner goes on waiting, but a takeover reports recent writes as possibly lost, until the next handoff or adoption.
