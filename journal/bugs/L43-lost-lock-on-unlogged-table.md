# L43: an unlogged table could be filled unseen once the drain's lock was lost

**Found by** a model, by reading.

**Symptom.** In a test, a direct client terminated the agent's connection after the drain and inserted a row, and the check at the seal passed.

**Cause.** The check relied on a lock without testing that its connection still existed. The lead was that `hasRow` closes that connection. That alone loses nothing: it does so only
for a table that aborts the handoff anyway.

**Fix.** At the seal, a table counts as empty only if that connection is still open, or the server is shut down.

**Test.** `TestAnEmptyUnloggedTableBlocksTheSealOnceItsLockIsLost`.

**Cost.** Such a handoff aborts.
