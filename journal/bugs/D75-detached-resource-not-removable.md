# D75: A detached resource could not be removed after a restore

- **Found by:** A model tester.
- **Symptom:** After the restore of a backup from before its `detach`, its removal asked for a `detach`, which changed nothing.
- **Cause:** The restored record counted as adopted, and no detached replica verifies a record.
- **Fix:** The removal also proceeds if every replica answers that it is detached.
- **Test:** `TestResourceWithARestoredRecordIsRemovedOnlyIfEveryReplicaIsDetached`.
- **Cost:** None. After `finalize` the source site's agents are not asked, so such a resource must be adopted and detached again.
