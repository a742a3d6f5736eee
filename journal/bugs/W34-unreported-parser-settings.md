# Prepared statements followed unreported settings

- **Found by:** A model tester.
- **Symptom:** After `PREPARE`, a change of `timezone_abbreviations`, `array_nulls` or `transform_null_equals`, and a handoff, statements returned other values.
- **Cause:** The server does not report these settings, so the gate does not know their values at the Parse.
- **Fix:** A session that changes one while it has prepared statements is named by the dry run, and gets `57P03`.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes`.
- **Cost:** Such a session is closed at a handoff. A constant such as `'now'` is still evaluated again, as after `ANALYZE`.

That includes a `PREPARE` and a `SET` in one round trip, and an assignment that `RESET ALL` or the end of its transaction undoes.
`'now'` was left as it is: the server evaluates it again after any invalidation, which another session can cause at any time, so no direct client can rely on it.
