# H59: `detach` left the adopted primary unable to start

**Found by** a model tester.

**Symptom.** With `wal_level: logical` added to `settings` after the adoption, and a slot, the server exited at each start.

**Cause.** The adopted server lost the inventory's settings with the agent's command line.

**Fix.** Each restart-only setting that differs from the server's own is written to `postgresql.auto.conf`, as at an adoption.

**Test.** `TestADetachedServerKeepsTheRestartOnlySettingsOfTheInventory`.

**Cost.** None.
