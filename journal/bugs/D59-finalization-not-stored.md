# D59: a failed write of the finalization was never repeated

**Found by** a model, by reading.

**How it showed.** In a test, the management file could not be written when a resource was finalized. It lacked the finalization afterwards too, so only the site store had it.

**Cause.** The agent wrote it only at the change.

**Fix.** It repeats the write until that succeeds.

**Test.** `TestAFailedWriteOfTheFinalizationIsRepeated`.

**Cost.** None.
