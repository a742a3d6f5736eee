# D99: a handoff closed sessions that the dry run had not named

**Found by** a model tester. An unused statement on a dropped column, or a rotated password, failed the restore.

**Cause.** The capture checked neither.

**Fix.** A statement that cannot be prepared is tried again at each use, and gets the server's error. The inspection checks the password against the account's hashes, and names a locked, expired or dropped account, and a dropped schema.

**Options that lost.** A trial login would count towards `FAILED_LOGIN_ATTEMPTS`.

**Test.** `a statement that cannot be prepared fails only when it is used`, `a dry run names a login that is no longer valid`.

**Cost.** One query a second for each user during captures. A revoked role or privilege still closes a session unannounced.
