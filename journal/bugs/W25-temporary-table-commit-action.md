# A temporary table gained ON COMMIT DELETE ROWS

- **Found by:** A model tester.
- **Symptom:** After a handoff, rows vanished from a table made by `SELECT INTO TEMP`.
- **Cause:** Only `CREATE TABLE` recorded a commit action, so an earlier table with that name decided it.
- **Fix:** `SELECT INTO` and `RENAME TO` record theirs too. An empty table whose action is ambiguous blocks the handoff.
- **Test:** `TestSessionObjectsMoveOrBlockTheHandoff`.
- **Cost:** Such a session must drop the table, or be terminated.
