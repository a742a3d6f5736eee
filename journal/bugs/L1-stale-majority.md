# L1: a majority position outlived its timeline

**Found by** a model tester.

**How it showed.** After a kill inside a 200 MB record and a handoff, commits were confirmed while no standby received them. 0 of 20 survived a failover.

**Cause.** `Downstreams.majorityLSN` had no timeline and never fell. The target's standbys had acknowledged a fragment that the failover abandoned.

**Fix.** Acknowledgements name their timeline. The registry forgets its majority and forwarded positions when the server or a stream reaches a later one.

**Test.** `TestNoPositionOutlivesItsTimeline`. The ownership simulation has no partial records, so it cannot show this case.

**Cost.** None.
