# H8: another database's directory won an election

**Found by** a model tester.

**How it showed.** A host returned with the wrong volume. Its agent promoted that database, and the resource stayed down.

**Cause.** Only a standby compared system identifiers, and only with its upstream.

**Fix.** Promises carry the identifier, and the odd one counts as an empty disk. The management file keeps it too, so the agent starts no server on such a directory.

**Test.** `TestADefectiveDiskNeitherWinsNorBlocksAnElection`.

**Cost.** None.
