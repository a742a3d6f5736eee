# Removing an invalid default closed sessions

- **Found by:** A model tester, in the fix for [changed defaults](W2-login-defaults.md).
- **Symptom:** After a role's default for a missing tablespace was removed, a handoff closed its older sessions with `22023`.
- **Cause:** The first login had ignored that default with a warning, but as a startup option it is fatal.
- **Fix:** After such a refusal, the gate drops a default that names an object, and logs in again.
- **Test:** `TestAMovedSessionKeepsTheDefaultsOfItsLogin`.
- **Cost:** One failed login for each such session.
