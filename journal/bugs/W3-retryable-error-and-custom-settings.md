# 57P03 after a commit, and lost custom settings

- **Found by:** A model tester.
- **Symptom:** `57P03` followed a committed `INSERT`, `app.user$id` was lost, and a string that resembled code closed a session.
- **Cause:** The scanner guessed after a backslash, and the error for a lost `currval` ignored earlier statements.
- **Fix:** An exact lexer, names from the server process's memory, and `08007` where something can have committed; see
  [session-state.md](../session-state.md).
- **Test:** `TestPostgresStateSurvivesHandoffs`, `TestCustomSettingsFromCodeThatNoCatalogReadHasSeenAreRestored`.
- **Cost:** The agent needs permission to read the server's memory.
