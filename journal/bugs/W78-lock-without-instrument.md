# W78: a named lock was invisible without its instrument

**Found by** a model tester. Two sessions held one `GET_LOCK` after a handoff.

**Cause.** An empty `metadata_locks` counted as no lock.

**Fix.** The gate enables the instruments that it depends on before a login, and checks them once a second during captures. A session that was open while one was disabled is named and closed, as is every session once a size limit has lost records.

**Options that lost.** Refusing the adoption would be one more requirement, and would not show the earlier locks.

**Test.** `a disabled instrument hides no lock`. That whole test runs on a server that starts without the wait and memory instruments.

**Cost.** The instruments stay enabled until the server restarts.
