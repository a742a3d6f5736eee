# L69: a standby that exceeded a disk quota counted as damaged

- **Found by:** A model's review of the fix of L64. No real quota was used.
- **Symptom:** After eight starts that fail with `Disk quota exceeded`, the agent would erase the replica for a copy that cannot finish, as in L64.
- **Cause:** `statfs` does not show a user's or a group's quota.
- **Fix:** A replica is not copied if the log of its last start has the message of `EDQUOT` or `ENOSPC`.
- **Test:** `TestAReplicaWhoseStartsFailOnADiskQuotaIsNotReplacedByACopy`.
- **Cost:** A damaged replica that also logs such a message is copied only once it has space.
