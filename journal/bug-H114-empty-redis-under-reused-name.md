# H114: an empty data Redis under a reused name never opens (open)

- **Found by:** A model tester.
- **Symptom:** A Redis is detached and removed, and an empty one is added under its name. `adopt` does not end, and `detach` and the removal are declined. Nothing is lost.
- **Cause:** An empty replica may win only the election of the first epoch, and the name keeps its used epochs.
- **Open:** Dropping that condition was rejected by reading. It would leave only the record's last primary to tell a new Redis from one whose site has lost its disks and its store.
- **Test:** `TestKnownBugAnEmptyRedisDoesNotOpenUnderAReusedName` is expected to fail.
