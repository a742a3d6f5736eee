# W24: two replicas on one host shared a later tablespace

**Found by** a model tester.

**Symptom.** A test saw a discarded transaction's rows on the new primary.

**Cause.** The replay of `CREATE TABLESPACE` links every standby to the path in the statement.

**Fix.** If two agents of a resource have the same host or loopback addresses, the primary's `pg_tblspc` is read-only, so the statement fails before it writes WAL.

**Test.** `TestCreateTablespaceFailsIfReplicasShareAHost`.

**Cost.** The error is PostgreSQL's `could not create symbolic link`, which names no remedy. A backup of such a primary has the directory's mode.

**Still open.** If the resource already has a tablespace or `allow_in_place_tablespaces`, and in the first 0.1 s of an epoch; `TestATablespaceThatIsCreatedAfterACopyHasItsOwnDirectory` expects
the shared directory. No permission forbids a new link and allows the removal of one, which was tried: with a read-only `pg_tblspc`, `DROP TABLESPACE` removed the directory, failed at the link, and left the
tablespace in the catalog. The agent would take that for a lost disk. Moving the link on a standby was rejected by reading: the
replay writes through it at once, and each restart before the next restartpoint creates it again.
