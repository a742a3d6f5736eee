# H152: two crashes after a `FILE_COPY` closed a database with three intact disks

**Found by** a model tester.

**Cause.** A replica that cannot repeat such a record cannot win, and promises its position so that no shorter log wins either. That position was on a timeline which had never opened, so it outranked every other replica.

**Fix.** If its own WAL shows no commit on that timeline but the agent's markers, it promises the fork. The other replicas' lack of the timeline was rejected as evidence, since one of them may have an old disk.

**Test.** `TestATimelineWithOnlyMarkersDemandsOnlyItsFork`.

**Cost.** One more read of the timeline, up to its first commit. A commit of a background process before the opening still blocks the election.
