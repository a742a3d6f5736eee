# S30, S31 and most of W69 are no bugs

A model found each by reading, and another examined them again.

**S30: an admin can approve their own command with a second credential.** An admin may also apply an inventory without `require_approval`, or with a hook that runs any command on the control nodes, which hold the CA's key.
No check of credentials can therefore bind an admin; the approval binds the other roles. Refusing an approver whom the actor has enrolled would stop every cluster with one admin. The audit log shows the issue of each credential.

**S31: a proxy of cc449ca shares NTLM-authenticated connections.** That is [S24](S24-authenticated-connection-is-shared.md) in a released program, which 8fd8432b has fixed. A running cluster must not skip a version, so no such proxy runs beside this one.

**W69: a handoff changes `'now'` in a prepared statement.** So does PostgreSQL: on a direct connection to version 15, `EXECUTE` returned one value twice, and a later one after another session's `ANALYZE` of the table.
**Temporary `ctid` values** change only for a session that has read none, and that is closed before it can ([W49](W49-temporary-ctid-changes.md)).

What remained of W69 was the seventh digit of a floating-point setting, where the agent may not read the server's memory. The thresholds of `pg_trgm` were restored from the literal in the session's SQL, and the server's own
settings now are too (`TestAPlannerCostKeepsItsDigitsWithoutAccessToTheServersMemory`). That costs one pattern match for each such `SET`.

A computed value, and a setting of another module, stay open; that test has the expected failure. The server shows six digits of any value, and no statement compares a setting exactly. The only alternative is to close each such session,
also for a value such as 1.1 from a parameter, although the server's own settings change no result but that of `EXPLAIN`.
