# H52: an old management file kept a former primary from rejoining

**Found by** a model tester, who attacked the fix of L5.

**How it showed.** A failed primary returned with current data and an old `DATA_DIRECTORY.siteshift.json`. It was named as promoted outside an election, and stayed out. Nothing was lost.

**Cause.** Only that file showed that the agent began the timeline.

**Fix.** The epoch marker, which every release writes after a promotion, shows it too. Accepting a timeline that the upstream has with the same fork was rejected:
a standby that a script promotes during a failover gets the same number and fork as the winner, with other records.

The marker is gone once the epoch has written more than `wal_keep_size`. The primary's agent therefore also notes the timeline and its fork in the data directory, within 0.5 s of the promotion.

**Test.** `TestATimelineThatTheManagementFileLacksIsStrayUnlessItHasAnEpochMarker`.

**Cost.** One synced file for each epoch, and two small reads every 0.5 s on a primary.
