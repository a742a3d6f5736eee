# L33: a changed `state_directory` made a graceful restart kill the primaries

**Found by** a model tester.

**Symptom.** Unlogged tables and caches were emptied.

**Cause.** The note of the running primary was written to the old directory, and searched in the new one.

**Fix.** It lies beside the replica's management file.

**Test.** `TestAPrimaryIsResumedAfterTheStateDirectoryHasChanged`.

**Cost.** None.
