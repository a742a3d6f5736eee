# A moved session took new role defaults

- **Found by:** A model tester.
- **Symptom:** After `ALTER ROLE ... SET`, a moved session read another tenant's rows, or stored corrupted text.
- **Cause:** A move is a new login. Setting the captured values afterwards missed added defaults, and left `RESET` with the new ones.
- **Fix:** The first login records its defaults. A later login undoes each difference with a startup option. If none can, as for an added custom
  setting, the dry run names the session and it gets `57P03`.
- **Test:** `TestAMovedSessionKeepsTheDefaultsOfItsLogin`.
- **Cost:** Two reads of `pg_db_role_setting` around each login, which concurrent logins share.

A session that logged in at an agent of the first release has no record of its defaults. Its captured settings include the built-in ones, so a later login
undoes a default that they lack (`TestDefaultsOfASessionOfTheFirstRelease`).

**Open.** Such a session still takes an added default of a custom or a privileged setting, and `RESET` gives it a changed one. That test has the expected failure. The catalog
keeps no earlier values, and that release's state lacks custom settings that no SQL has named. Closing such sessions would close all of a database with an unchanged
custom default, unannounced. `upgrade-agent` closes them, so this needs a handoff before their agent is upgraded.
