# A moved session took new role defaults

- **Found by:** A model tester.
- **Symptom:** After `ALTER ROLE ... SET`, a moved session read another tenant's rows, or stored corrupted text.
- **Cause:** A move is a new login. Setting the captured values afterwards missed added defaults, and left `RESET` with the new ones.
- **Fix:** The first login records its defaults. A later login undoes each difference with a startup option. If none can, as for an added custom
  setting, the dry run names the session and it gets `57P03`.
- **Test:** `TestAMovedSessionKeepsTheDefaultsOfItsLogin`.
- **Cost:** Two reads of `pg_db_role_setting` around each login, which concurrent logins share.

A session that logged in at an agent of the first release has no record of its defaults. cc449ca guessed them from its captured settings, which lack custom and
privileged ones, and the catalog keeps no earlier values. Agents of that release no longer run beside current ones, so the guess is deleted, and such a session gets
`57P03` (`TestASessionWithoutARecordOfItsLoginDefaultsIsNotRestored`). It exists only if it has stayed open through two upgrades, and an agent of cc449ca does not announce it.
