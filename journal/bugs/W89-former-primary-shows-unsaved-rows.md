# W89: a crashed primary showed direct clients a commit that the failover discarded

**Found by** a model tester. The row was readable for 1 to 2 s.

**Cause.** A replica whose upstream does not answer yet starts as a standby, and a standby's replies passed no barrier.

**Fix.** A former primary answers direct clients once an upstream has accepted its log, or that log ends at a seal. `site open` is exempt, since it exists to show lost writes.

**Test.** `TestAFormerPrimaryAnswersNoDirectClientBeforeAnUpstreamHasAcceptedItsLog`.

**Cost.** While its site has no primary, a former primary refuses direct readers after 5 s. An administrator can still use the server's socket.
