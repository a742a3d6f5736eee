# H101: one session's `ON COMMIT DELETE ROWS` blocked the handoff of another

- **Found by:** A model tester.
- **Symptom:** An empty temporary table blocked a cutover if another session, or a function that its own had never called, gave that clause to a table of the same name.
- **Cause:** `CREATE LOCAL TEMPORARY` and `CREATE GLOBAL TEMPORARY` counted as stored code, and the clauses in stored code applied to every session.
- **Fix:** They no longer count, and the clause applies only to a session that can reach code with one.
- **Test:** `TestTheCommitActionOfOneSessionDoesNotBlockAnother`.
- **Cost:** None.
