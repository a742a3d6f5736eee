# C10: a standby of a stale upstream counted as healthy

- **Found by:** A CI run, in `TestFollowerBeyondTheRetainedWALIsReportedAndReseeded`.
- **Symptom:** `status` counted one replica of the follower site as healthy, although that whole site was 36 WAL segments behind and waited for a copy.
- **Cause:** A standby is not healthy while its site's primary is catching up. That primary had been appointed while the previous one was copied, and it
  counted as caught up since it had reached the position of the previous one, which was stale too.
- **Fix:** A follower's primary is catching up until it has reached a position of an upstream at the other site. The test that failed is unchanged.
- **Test:** `TestAStandbyReportsWhetherItHasCaughtUpOnlyWithinItsSite` and `TestAFollowersPrimaryIsCatchingUpUntilItHasReachedTheOtherSite`.
- **Cost:** If a follower changes its primary while the link is cut, its standbys are unhealthy until the link returns.
