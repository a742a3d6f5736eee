# Each login read the defaults of every role

- **Found by:** A model tester, in the fix for [changed defaults](W2-login-defaults.md).
- **Symptom:** With 20,000 roles that have defaults, a login took 250 ms instead of 26, and a handoff 9 s instead of 0.9.
- **Cause:** One shared read returned all of `pg_db_role_setting`.
- **Fix:** It returns only the roles that are logging in, and in a hold those that have logged in.
- **Test:** `TestLoginsAndCapturesReadNoDefaultsOfOtherRoles`.
- **Cost:** The server still scans that catalog.
