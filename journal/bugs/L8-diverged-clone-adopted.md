# L8: a clone that had diverged on the same timeline was adopted as a standby

**Found by** a model tester.

**Symptom.** A cutover to it exited with 0 and lost every write since the divergence.

**Cause.** Only timelines and positions were compared.

**Fix.** Each stopped replica and standby reports a checksum of its last WAL records, and `adopt` is declined unless the primary has the same records. A replica whose WAL the primary has
removed is copied again anyway. Under `auto_adopt`, a replica with data first compares its log with every other replica's, and neither of two that have diverged is adopted.

**Test.** `TestACloneThatHasRunAsAPrimaryIsNotAdoptedAsAStandby`, `TestServersThatWereStartedByHand/automatic`.

**Cost.** An inspection or a comparison reads one or two segments. An agent of an earlier release is not compared.
