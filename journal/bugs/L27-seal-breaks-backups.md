# L27: the seal's shortcuts broke backups

**Found by** a model tester.

**Symptom.** Archived segments differed between replicas, Barman rejected a history file, and incremental backups failed.

**Cause.** The padding after the switch was not cleared, placeholders had no entry, and a WAL summary was missing at the fork.

**Fix.** The agent writes all three.

**Test.** `TestARepairedSegmentEqualsThatOfItsWriter`, and the cases `basebackup` and `barman` of `TestServersThatWereStartedByHand`.

**Cost.** A recycled segment needs one `fallocate` in the stall.
