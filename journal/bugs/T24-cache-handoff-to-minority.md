# T24: a cache moved to a site with one agent

**Found by** a model tester.

**How it showed.** With two of the target's hosts down, the cutover succeeded. Nobody served the cache then, and it could not come back.

**Cause.** The fix of T6 relies on a second replica's acknowledgement, which a cache does not need. Its primary still needs a lease.

**Fix.** The target of a Redis confirms a position only while a peer grants it a lease.

**Test.** `TestACacheMovesOnlyToASiteThatCanGrantItsLease`.

**Cost.** None.
