# H12: lowering a limit erased replicas

**Found by** a model tester.

**How it showed.** After `ALTER SYSTEM` had lowered `max_worker_processes`, each restarted standby failed to start and was copied in vain.

**Cause.** The arguments that lift a standby to its primary's limits were cached without regard to the configuration.

**Fix.** The cache is gone, and the reads have a timeout.

**Test.** `TestAStandbyKeepsItsPrimarysLimitAfterItsOwnWasLowered`.

**Cost.** Five concurrent runs of `postgres -C` at each start.
