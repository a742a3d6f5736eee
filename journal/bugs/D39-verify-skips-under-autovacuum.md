# D39: `verify` skipped a table with a generated column during its autovacuum

**Found by** a model tester.

**Symptom.** It exited with 5 after a lock timeout.

**Cause.** Its guard gave up before PostgreSQL would have cancelled the autovacuum.

**Fix.** The guard has a `deadlock_timeout` of 5 ms.

**Test.** `TestATableWithAGeneratedColumnIsComparedDuringAutovacuum`.

**Cost.** That autovacuum starts again later. One against wraparound still causes a skip.
