# A reader with a held cursor could not move

- **Found by:** A model tester.
- **Symptom:** It was closed whenever it changed its standby.
- **Cause:** The restore always asked for a writable transaction.
- **Fix:** It does so only for temporary tables.
- **Test:** `TestSessionObjectsMoveOrBlockTheHandoff`.
- **Cost:** None. A reader with an advisory lock is still closed, with `57P03`.
