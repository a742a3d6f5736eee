# H38: an agent restart waited for a rewrite

- **Found by:** A model tester.
- **Symptom:** A graceful restart during a routine rewrite of the append-only file refused requests for 20 s.
- **Cause:** The new agent took any rewrite for the first one, before which the file holds no data.
- **Fix:** A marker of the running epoch proves that the first one has ended.
- **Test:** `TestResumedPrimaryDoesNotWaitForARoutineRewrite`.
- **Cost:** None.
