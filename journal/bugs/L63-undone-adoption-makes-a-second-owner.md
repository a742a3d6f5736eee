# L63: a detach that undid an adoption made the other site the owner

**Found by** a model tester.

**How it showed.** A second adoption waited for a dead agent, and `detach` undid it. The other site elected its old copy. The proxies went there, and 181 acknowledged Redis writes were missing.

**Cause.** The undo stores a follower's record. A site without a record became the owner whenever the other was a follower.

**Fix.** A detached follower's record decides nothing while either agent is still adopting. In the same lab, every replica was then detached and only the original primary ran.
The undo also restores the forwarding of the first detach, without which the proxies had no primary.

**Test.** `TestAnUndoneAdoptionDoesNotMakeTheOtherSiteTheOwner`, `TestUndoingASecondAdoptionRestoresTheForwardingOfTheFirstDetach`.

**Cost.** None.
