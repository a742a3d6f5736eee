# L95: components, plugins and resource groups vanished at a handoff

- **Found by:** A model tester.
- **Symptom:** A password policy that was installed after the adoption was gone on the next primary.
- **Cause:** The server does not log those statements.
- **Fix:** They are properties of the agents' log, saved before the reply, and a promotion applies them. What the new primary refuses becomes a finding. [The design](../mysql-unlogged-state.md) has the options that lost.
- **Test:** `TestANewPrimaryHasTheUnloggedStateOfTheLastOne`.
