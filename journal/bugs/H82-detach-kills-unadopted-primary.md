# H82: the `detach` of an unfinished adoption could kill the primary

**Found by** a model, from one failure of `TestServersThatWereStartedByHand/unfinished`.

**Symptom.** Its clients got `unexpected postmaster exit`, and the detach started it again.

**Cause.** The detach writes a follower's record, and then stops the node. A node that saw the record first ended its adoption, and deposed its server.

**Fix.** Such a record does not end the adoption.

**Test.** `TestThePrimaryOfAnUndoneAdoptionStaysAttached`.

**Cost.** None.
