# L44: `detach` could forget the server's own synchronous replication

**Found by** a model, by reading.

**Symptom.** In a test, `synchronous_standby_names` stayed empty without a word, if the agent restarted between the release and its confirmation.

**Cause.** The cleared value was only in memory.

**Fix.** It is in the management file, which also records that the confirmation is due. A repeated `detach` therefore no longer changes a server whose detach was complete.

**Test.** `TestDetachRestoresOrReportsTheOriginalQuorum`.

**Cost.** None.
