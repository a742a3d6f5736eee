# H68: `validate` accepted a replica inside another's data directory

**Found by** a model, by reading.

**Symptom.** None was seen. A rewind or a copy of the outer replica would move the inner one's files away under its server.

**Cause.** Only equal paths were rejected.

**Fix.** No directory of a replica may lie in the data directory of another PostgreSQL resource on its agent.

**Test.** `TestAReplicaInsideAnotherDataDirectoryIsRejected`.

**Cost.** Such an inventory must be corrected before the upgrade.
