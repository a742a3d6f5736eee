# A moved session took new role defaults

- **Found by:** A model tester.
- **Symptom:** After `ALTER ROLE ... SET`, a moved session read another tenant's rows, or stored corrupted text.
- **Cause:** A move is a new login. Setting the captured values afterwards missed added defaults, and left `RESET` with the new ones.
- **Fix:** The first login records its defaults. A later login undoes each difference with a startup option. If none can, as for an added custom
  setting, the dry run names the session and it gets `57P03`.
- **Test:** `TestAMovedSessionKeepsTheDefaultsOfItsLogin`.
- **Cost:** Two reads of `pg_db_role_setting` around each login, which concurrent logins share.

**Open.** A session that logged in at an agent of the first release has no record of its defaults, so a handoff gives it the current ones
(`TestDefaultsOfASessionOfTheFirstRelease`, an expected failure). They cannot be reconstructed: the catalog keeps no earlier values, and that release's state does not tell a
default from a `SET`, and lacks custom settings that no SQL has named. `upgrade-agent` closes such sessions, so this needs a handoff before their agent is upgraded.
