# H69: a Redis stream on a silent path was replaced only after 21 s

**Found by** a model tester.

**How it showed.** With the follower's primary cut off from the owner, that site replicated nothing for 21 s, and no rollback completed.

**Cause.** Only a failed dial counts as a disconnection, and nothing ended the old stream before TCP did. PostgreSQL has `wal_receiver_timeout` for that.

**Fix.** A Redis stream across the link ends once the replica's acknowledgements have gone unanswered by TCP for 5 s.

**Test.** `TestAStreamEndsOnceItsPeerHasTakenNoDataForTheTimeout`.

**Cost.** A cut of over 5 s during a full synchronization restarts it.
