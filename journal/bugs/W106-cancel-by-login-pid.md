# W106: `pg_cancel_backend` with the login's process id cancelled nothing after a handoff (partly open)

- **Found by:** A model tester, with knex's `timeout(ms, {cancel: true})`.
- **Symptom:** The driver reported its timeout, and the `UPDATE` committed later.
- **Cause:** A client keeps the process id of its login, and the gate translated only a cancel request.
- **Fix:** In a statement of up to 128 bytes that begins with `SELECT pg_cancel_backend` or `pg_terminate_backend`, the gate replaces `$1`, or the literal of a simple query, if that is the login's id of one moved session.
  It leaves an id that a process of the present server has, since that may come from `pg_stat_activity`. The server still checks the permission.
- **Test:** `TestTheProcessIDOfALoginCancelsItsMovedSession`. The tester's script passes after each of three handoffs.
- **Cost:** A search for `_backend` in each short statement.

**Left:** any other form of the call, which the same test has as an expected failure, and an id that the new server has given to another process. Nothing shows which of the two the client means.
