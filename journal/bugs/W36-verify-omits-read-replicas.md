# W36: `verify` exited with 0 over a damaged read replica

**Found by** a model tester.

**Symptom.** The read-only address counted 226 of 10,000 rows.

**Cause.** Only the voting replicas were compared.

**Fix.** Read replicas are compared too.

**Test.** `checkReadReplicaChanges` in `test/attached`, which fails on a build without the fix.

**Cost.** `verify` fails while a reader blocks a read replica's replay for over a minute.
