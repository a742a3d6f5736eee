# D17: `pg_cron` jobs failed after a handoff, and autovacuum's counters were lost

**Found by** a model tester.

**Symptom.** Jobs could not connect to localhost, and dead rows were never vacuumed.

**Cause.** A copy listened only on its own address, and PostgreSQL does not replicate the counters.

**Fix.** A copy keeps the local listeners, and a new primary analyzes its tables.

**Test.** `TestServersThatWereStartedByHand/restored`, `TestCountersReturnExceptWhereAutovacuumIsDisabledOrAnalyzeFails`.

**Cost.** A throttled `ANALYZE` after each promotion.
