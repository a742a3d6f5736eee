# A handoff closed sessions unannounced

- **Found by:** A model tester.
- **Symptom:** Sessions got `57P03` after a changed logging default, an `OWNER TO`, or a password that was set again.
- **Cause:** The restore set a superuser's setting as an ordinary user. A quoted role name matched all code. A new login needs the current password,
  and the agent's periodic edit could remove the rule that replaces it.
- **Fix:** Such a default takes its new value, names are hashed exactly, and the temporary `peer` rule survives that edit.
- **Test:** `TestAMovedSessionKeepsTheDefaultsOfItsLogin`, `TestStoredCodeClosesOnlySessionsThatMayHaveRunIt`, `TestEditsOfTheRuleFile`.
- **Cost:** `SHOW` of such a setting changes with the move.

A restore also failed unannounced for a lost role, a lost privilege on a setting, or a lost `TEMPORARY`. After any change of roles or privileges, the capture of
such a session now repeats its assignments for one transaction (`TestADryRunNamesASessionThatHasLostAPrivilegeOfItsRestore`).
