# W24: two replicas on one host shared a later tablespace

**Found by** a model tester.

**Symptom.** A test saw a discarded transaction's rows on the new primary.

**Cause.** The replay of `CREATE TABLESPACE` links every standby to the path in the statement.

**Fix.** If two agents of a resource have the same host or loopback addresses, the primary's `pg_tblspc` is read-only, so the statement fails before it writes WAL.

**Test.** `TestCreateTablespaceFailsIfReplicasShareAHost`.

**Cost.** The error is PostgreSQL's `could not create symbolic link`, which names no remedy. A backup of such a primary has the directory's mode.

**What that left open.** A resource that already has a tablespace or `allow_in_place_tablespaces`, and the first 0.1 s of an epoch.
No permission forbids a new link and allows the removal of one, which was tried: with a read-only `pg_tblspc`, `DROP TABLESPACE` removed the directory, failed at the link, and left the
tablespace in the catalog. The agent would take that for a lost disk. Moving the link on a standby was rejected by reading: the
replay writes through it at once, and each restart before the next restartpoint creates it again.

**Second fix: the gate rejects the statement.** PostgreSQL runs `CREATE TABLESPACE` only as the single statement of a request, never in a function or a transaction block, so its first two tokens
identify it with certainty. The gate closes that session with SQLSTATE `0A000` and a message that names the cause, before the server has the whole request. An empty location and `DROP TABLESPACE` still work.
The relay of a direct client replaces the statement by one that raises that error. The read-only `pg_tblspc` stays for clients that bypass the agent.

A seccomp filter against `symlink` was the proposal, and was rejected by reading. It cannot be put on an adopted server, nor lifted after a detach. It needs `no_new_privs`, which breaks `sudo` in an
`archive_command`. And a recovery that replays an earlier `CREATE TABLESPACE` removes the link before it creates it again, so it would fail on every replica.

**Test.** `TestOnlyACreateTablespaceWithALocationCreatesALink`; "lost tablespace" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`, whose resource has a tablespace and allows those in place.
It replaces an expected failure that ran two servers without an agent, which no guard could have passed.

**Cost.** One more token is lexed for each Query and Parse message.

**Not covered.** A client of an adopted server's own listener or of the private socket, if the resource has a tablespace or allows those in place.
