# L17: replicas skipped commands that they rejected

- **Found by:** A model tester.
- **Symptom:** After a handoff from Valkey back to Redis 7.0, 0 of 100 `HSETEX` writes existed. A renamed command was skipped too.
- **Cause:** By default a replica logs such an error and advances its offset.
- **Fix:** 8dfd4ee carries renames. Every server now runs with `propagation-error-behavior panic`. The adoption and a handoff to
  the target site decline another major or minor version, unless `redis_version` is waived. A rollback is not checked.
- **Test:** `TestReplicaNeverPassesACommandThatItRejects`, `TestInspectionNamesDeniedCommandsAndOtherVersions`.
- **Cost:** A rejected command costs a full copy. Mixed versions need the waiver.

## A newer executable could be elected

A rollback was then declined, since the other site could not load its data. The primary now publishes its product and minor version with its configuration.
Until the finalization no replica of another starts, and a running one is stopped once it learns the version. It promises as an empty disk, keeps its files,
and `status` names both versions. A rolling upgrade needs the waiver `redis_version`, under which the version follows the primary.

Letting such a replica acknowledge and vote, but not win, was rejected by reading. It would look healthy, so an operator would upgrade the next host, and
the election would block whenever that replica alone had the last marker.

- **Test:** `TestReplicaWithAnotherExecutableStartsOnlyWithAWaiverOrAfterTheFinalization`, `TestNewReplicaRunsOnlyWhileThePrimaryHasItsRelease`.
- **Cost:** One `--version` for each start. Upgrading two hosts of the owner without the waiver stops its writes.
