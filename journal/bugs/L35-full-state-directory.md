# L35: a graceful restart with a full state directory stopped the primaries

**Found by** a model tester.

**Symptom.** Unlogged tables and caches were emptied.

**Cause.** The note of the running primary needed a block in that directory, which also holds the servers' logs.

**Fix.** The fix of L33 moved it to the data's disk.

**Test.** `TestAPrimaryIsResumedAfterTheStateDirectoryHasChanged` shows that the note does not depend on the state directory.

**Cost.** A full data disk still stops the primary.
