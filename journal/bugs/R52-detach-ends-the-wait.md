# R52: a detach ended the wait for both sites unknown to the other

- **Found by:** A model tester.
- **Symptom:** After a detach during a link cut, a takeover reported no loss, and 719 of 752 confirmed writes were gone.
- **Cause:** The owner must wait for as long as the follower's record says so. A detach ended the wait at the owner first.
- **Fix:** If the owner waits, the follower's record is detached first, which rules out a takeover. Otherwise the detach is declined. The owner's agent checks that too, and the store rejects a detach that a new wait or an armed handoff has overtaken.
- **Rejected:** Ending only the follower's wait, which its primary would start again.
- **Test:** `TestAnOwnerThatWaitsForBothSitesIsDetachedOnlyAfterTheFollower`, `TestATakeoverLosesOnlyTheReportedWritesAndTheLostSiteReturns`.
- **Cost:** Such a detach needs an upgraded agent and the store of the other site, or a takeover first. If it fails after its first step, the resource can be neither handed off nor taken over until it is repeated.
