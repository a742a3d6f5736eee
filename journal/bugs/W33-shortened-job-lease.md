# W33: A job ran at both sites after its lease was shortened

- **Found by:** A model tester.
- **Symptom:** The two runs overlapped for seconds.
- **Cause:** The move waited for the current inventory's lease, while a process still held the longer one.
- **Fix:** The state keeps the longest lease of the job's epoch.
- **Test:** `TestJobWaitsOutALeaseThatWasGrantedBeforeTheInventoryShortenedIt`.
- **Cost:** A shorter lease shortens only the moves after the next one.
