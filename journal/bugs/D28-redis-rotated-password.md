# D28: a session with a rotated password was closed unannounced

- **Found by:** A model tester.
- **Symptom:** Its first command after a handoff got `WRONGPASS`.
- **Cause:** The restore repeats the old `AUTH`, and nothing checked it.
- **Fix:** The capture compares it with the replicas' users, so the dry run and the result name the session. Logging it in without
  a valid password was rejected: the next gate gets its state from a proxy, which proves no login.
- **Test:** `TestSessionWithARemovedPasswordIsNamed`.
- **Cost:** The session is still closed.
