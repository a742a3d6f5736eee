# H16: a default role on the database `postgres` blocked every login

**Found by** a model tester.

**Symptom.** After `ALTER DATABASE postgres SET role = app`, new connections of the agent had no privileges.

**Cause.** The agent did not override `role`.

**Fix.** It overrides `role`, and also the lock, transaction and idle timeouts.

**Test.** `TestTheDefaultsOfADatabaseDoNotApplyToTheAgent`.

**Cost.** None.
