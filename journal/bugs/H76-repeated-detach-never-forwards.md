# H76: after a repeated `detach`, no proxy reached the server

**Found by** a model tester.

**Symptom.** Each login got `does not serve epoch`, once the first attempt had failed or its agent was killed.

**Cause.** The epoch to forward came from the node, which the first attempt had stopped.

**Fix.** Without a node, it comes from the site store's record.

**Test.** `TestServersThatWereStartedByHand/own-address`.

**Cost.** The repetition needs the site store too.
