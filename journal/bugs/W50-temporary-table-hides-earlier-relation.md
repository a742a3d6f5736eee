# W50: a restored statement switched to a temporary table

- **Found by:** A model tester.
- **Symptom:** A statement was prepared on a permanent table, which a temporary one of that name later hid. Once restored, it used the temporary one.
- **Cause:** A session's second temporary table does not change its search path, so the server keeps the earlier analysis. A restore analyzes the statement again.
- **Fix:** A temporary table blocks the handoff if a permanent relation has its name, a prepared statement contains that name, and the table may be younger than
  one of the session's statements.
- **Test:** `TestAStatementKeepsTheTableThatALaterTemporaryOneHides`.
- **Cost:** Such a session must drop the table, or be terminated.
