# D47: a standby was healthy behind an upstream that could not replicate

**Found by** a run of `TestFollowerBeyondTheRetainedWALIsReportedAndReseeded`, which once counted four healthy replicas during the copy.

**Cause.** A follower site tries each replica that has data as its primary, since one may need no copy. The others stream from that one meanwhile, and
a standby was healthy once it had reached its own upstream's position.

**Fix.** A status tells whether its sender has caught up since its restart or copy. Until a follower's primary has, its standbys are not healthy either.

**Test.** `TestAFollowersStandbysLearnThatItsPrimaryHasNotCaughtUp`; `TestAStandbyDoesNotCountAsStreamingWhileItsUpstreamCatchesUp`.

**Cost.** None.
