# H72: a deferred statement hung its session

- **Found by:** 2 of 40 seeds of the differential test of PostgreSQL sessions.
- **Symptom:** A request got no reply.
- **Cause:** A pipelined Close removed a deferred statement during its check. The next check waited for the answer to that one.
- **Fix:** Each request that starts ends the check.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes`, the case with two deferred statements.
- **Cost:** None.
