# W10: a site with two old disks served old data

**Found by** a model tester.

**How it showed.** North answered with an empty table while ridge had every row.

**Cause.** An election among restarted replicas assumed one old disk at most, and did not ask the other site.

**Fix.** It waits up to 2 s for that site's position, and appoints no shorter log. With the link cut as well, the old data is still served.

**Test.** `TestASiteWithOldDisksWaitsUntilItHasWhatTheOtherSiteHolds`.

**Cost.** Such an election takes 2 s longer during a link cut.
