# H64: A restore after `finalize` and a full `detach` lost the finalization

- **Found by:** A model reviewer, by reading.
- **Symptom:** The target site waited for the closed site, or routed by the backup's weights if that was restored too.
- **Cause:** Only a managed replica puts the finalization back into its record.
- **Fix:** While a restored record is unverified, the target site's leader asks the agents, first before it verifies the migration state. A detached replica reports what it remembers.
- **Test:** `TestDetachedReplicaFinalizesAStoreThatWasRestoredFromAnEarlierBackup`.
- **Cost:** One poll every 2 s in that state. A backup from before the first adoption is not finalized this way, since a replica's file could then be another cluster's.
