# L71: a second adoption after a restore of the store lowered the epoch

- **Found by:** A model tester.
- **Symptom:** After failovers, a `detach`, a restore of the owner's store and an `adopt`, the proxies refused the Redis's lower epoch. One disk from before the detach later won an election, and 100 confirmed writes were lost.
- **Cause:** The adoption took the used epochs only from the records. PostgreSQL's timeline also shows them, but that of a Redis does not.
- **Fix:** A detached replica also reports the epoch of its stored route, and the one in which its gate forwards.
- **Test:** `TestADetachedReplicaReportsTheEpochThatARestoredRecordLacks`.
- **Cost:** None.
