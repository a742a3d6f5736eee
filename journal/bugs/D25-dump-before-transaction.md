# A handoff closed a starting pg_dump

- **Found by:** A model, from a failing test.
- **Symptom:** It got `57P03` between its `set_config(name, ...) FROM pg_settings` and its `BEGIN`.
- **Cause:** Any computed name counted as a setting that the server does not list.
- **Fix:** A name from `pg_settings` is listed, so it only causes a full capture. Other computed names can spell `seed`, and still close the session.
- **Test:** `TestSessionObjectsMoveOrBlockTheHandoff`.
- **Cost:** None.
