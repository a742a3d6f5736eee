# L17: replicas skipped commands that they rejected

- **Found by:** A model tester.
- **Symptom:** After a handoff from Valkey back to Redis 7.0, 0 of 100 `HSETEX` writes existed. A renamed command was skipped too.
- **Cause:** By default a replica logs such an error and advances its offset.
- **Fix:** 8dfd4ee carries renames. Every server now runs with `propagation-error-behavior panic`. The adoption and a handoff to
  the target site decline another major or minor version, unless `redis_version` is waived. A rollback is not checked.
- **Test:** `TestReplicaNeverPassesACommandThatItRejects`, `TestInspectionNamesDeniedCommandsAndOtherVersions`.
- **Cost:** A rejected command costs a full copy. Mixed versions need the waiver.

**Still open.** A newer Redis on a host of the owner can be elected, and a rollback is then declined, since the other site cannot load its data. Nothing is lost. Keeping that replica
out of elections would make every rolling upgrade an outage. `TestKnownBugAReplicaWithANewerExecutableCanBeElected` is the expected failure.
