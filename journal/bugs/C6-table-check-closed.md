# The benchmark's table check was closed

- **Found by:** A model's benchmark run.
- **Symptom:** After two runs with 1,000 sessions, the final check got `unexpected EOF`.
- **Cause:** Its scan logged about 1 GB of page images, and the reply's wait for them had a fixed timeout of 5 s.
- **Fix:** The timeout restarts whenever WAL is saved; see [session-backlog.md](../session-backlog.md#the-closed-connection).
- **Test:** `TestAReplyWaitsForAsLongAsTheStandbysMakeProgress`.
- **Cost:** None.

**Not covered.** The 2 GB shape was not run again. Of two runs with 1,000 sessions, the one that shared its cores had a handoff declined in phase `warm`, for an unknown cause.
