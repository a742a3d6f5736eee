# H160: a detach restored a semi-synchronous wait that no replica answered

- **Found by:** A model tester.
- **Symptom:** Every commit hung after a detach that had exited with 0.
- **Cause:** The adoption has the old replicas made asynchronous, and the detach restored the setting regardless.
- **Fix:** It counts the semi-synchronous replicas, leaves the wait off if they are too few, and says so.
- **Test:** `TestAnAdoptionNamesASessionThatLogsStatementsAndADetachLiftsAnUnansweredWait`.
