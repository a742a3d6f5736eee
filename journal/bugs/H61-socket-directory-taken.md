# H61: an adopted server did not restart once a copy had taken its socket

**Found by** a model, in a rerun of a model tester's script.

**Symptom.** On a shared host, the adopted replica stayed down with `lock file ... already exists`, and a rollback waited 15 s for it.

**Cause.** A copy uses the adopted server's socket directory if that is free, as it is during a restart. The adopted server required it.

**Fix.** It too omits a directory in which another server has its port, also at a detach.

**Test.** `TestACopyKeepsOnlyTheListenersThatItsHostCanHave`.

**Cost.** None.
