# H9: one empty WAL disk blocked the election

**Found by** a model tester.

**How it showed.** After a power loss the site never opened, although two replicas were intact.

**Cause.** A replica without a readable log failed in place of promising, and the election needed all three.

**Fix.** It promises as an empty disk. A lack of file descriptors or memory still only fails the attempt.

**Test.** "empty WAL disk" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`.

**Cost.** None.
