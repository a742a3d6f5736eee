# D99: a handoff closed sessions that the dry run had not named

**Found by** a model tester. An unused statement on a dropped column, or a rotated password, failed the restore.

**Cause.** The capture checked neither.

**Fix.** A statement that cannot be prepared is tried again at each use, and gets the server's error. The inspection checks the password against the account's hashes, and names a locked, expired or dropped account, and a dropped schema.

**Options that lost.** A trial login would count towards `FAILED_LOGIN_ATTEMPTS`.

**Test.** `a statement that cannot be prepared fails only when it is used`, `a dry run names a login that is no longer valid`.

**Cost.** One query a second for each user during captures.

## Revoked roles and privileges

On a stock server, an open session keeps a revoked role, and its privileges on the default schema. No login can recreate that, so the session must be closed.
A dry run now asks `SHOW GRANTS ... USING` with the session's roles, and names it (`grants.go`). The test is `a dry run names a revoked role or schema`.

**Open:** only the session's own connection shows its roles, and a dry run must not disturb that. So it goes by those of the last login or capture, and misses a role that `SET ROLE` has activated since.
It also misses a partial revoke, and a lost schema while the account has any role.
