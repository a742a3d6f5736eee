# H2: a log that ended at a segment boundary inside a record blocked all writes

**Found by** a model tester.

**How it showed.** After one kill, or a full WAL volume, the new primary never got a standby.

**Cause.** The new timeline forks before the incomplete record. Each standby kept asking for that record's next segment, which the primary cannot reach without clients.

**Fix.** When the standby asks for that segment on its own timeline, the agent supplies one of empty pages on the new timeline. The replay finds no
continuation there and asks again from the fork. Truncating the fragment was rejected, since it needs a restart of both standbys during the failover.

A first version supplied the segment only at the request on the new timeline. PostgreSQL had by then taken that timeline as received up to there, and
panicked. A standby that gets so far is now refused and restarted, so it cannot acknowledge WAL beyond a gap either.

**Test.** "segment boundary" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`.

The reproduction with a full WAL volume later failed now and then for another cause, H107.

**Cost.** One segment is written in that case.
