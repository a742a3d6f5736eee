# H77: `detach` dropped a limit that the replica had followed

**Found by** a model tester.

**Symptom.** With one prepared transaction, the primary never started again.

**Cause.** The raised limit was only on the agent's command line.

**Fix.** The detach writes it to `postgresql.auto.conf`.

**Test.** `TestADetachedServerKeepsTheRestartOnlySettingsOfTheInventory`.

**Cost.** None.
