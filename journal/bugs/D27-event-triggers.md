# Restoring a temporary table fired event triggers

- **Found by:** A model tester.
- **Symptom:** After a handoff, a DDL audit table had a row that no client had caused, or the session was closed unannounced.
- **Cause:** The restore runs `CREATE TABLE`, and an ordinary user cannot disable event triggers.
- **Fix:** A temporary table blocks the handoff, and its session is named, while such a trigger is enabled.
- **Test:** `TestSessionObjectsMoveOrBlockTheHandoff`.
- **Cost:** In such a database, sessions must drop their temporary tables before a cutover, or be terminated.
