# L56: a restored backup won the first election after an adoption

**Found by** a model tester, who attacked the fixes of L41 and L42.

**How it showed.** The adopted primary's host returned with a backup that had been promoted or started. Clients read 0 of 200 saved rows.

**Cause.** The agent recorded the epoch as that primary's timeline, which is lower. A promoted backup took exactly the recorded number.

**Fix.** It records the real timeline, and the backup that the directory had been recovered from, if any.

**Test.** `TestAStandbyOrABackupThatHasContinuedItsTimelineAsAPrimaryPromisesNothing`.

**Cost.** None.
