# H15: a repeated `adopt` took the standby of another database

**Found by** a model tester.

**Symptom.** That database's commits then hung.

**Cause.** An adopted replica reported no system identifier, so there was nothing to compare with.

**Fix.** It does, and every new replica is checked against the managed primary.

**Test.** `TestServersThatWereStartedByHand/stopped`.

**Cost.** None.
