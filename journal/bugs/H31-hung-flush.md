# H31: a primary that answered pings and committed nothing was never replaced

**Found by** a model tester.

**How it showed.** The manual listed it as a limit.

**Cause.** Only the ping was watched.

**Fix.** The agent kills a PostgreSQL primary once processes have waited 20 s for its WAL while neither the flushed nor the saved position has moved.

**Test.** `TestAPrimaryFailsIfItsFlushHangsAndNotIfItIsSlow` and `TestAPrimaryWhoseFlushHangsEndsItsIncarnation`, each seen to fail without its part of the fix.

**Cost.** One query every 2.5 s. A disk that is slow and still advances causes no failover.
