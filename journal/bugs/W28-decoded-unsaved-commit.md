# W28: a query decoded a commit that was not saved

**Found by** a model tester.

**How it showed.** `pg_logical_slot_get_changes` through a proxy returned a row that did not exist after a failover.

**Cause.** The barrier took a commit that waits for its standby as invisible, but decoding returns it once it is flushed.

**Fix.** With `wal_level=logical`, a reply waits for every commit and logical message in the log.

**Test.** `TestBarrierWaitsForACommitThatAStatementCanDecodeWhileItAwaitsItsStandby`.

**Cost.** On such a server, any reply can wait for the standby's flush of other sessions' commits.
