# D108: a handoff closed a session whose temporary rows no longer passed a CHECK

**Found by** a model tester, with `CHECK (expires_at > now())`. Neither the dry run nor the result named the session.

**Cause.** The restore added each constraint after the rows, and so evaluated it again. A domain's constraints are evaluated again at the insertion.

**Fix.** A `CHECK` that fails is added as `NOT VALID`, which still applies to new rows. No statement skips a domain's constraints, so the capture converts such rows to text and back,
and a failure makes the session one that the dry run names.

**Option that lost.** Evaluating each `CHECK` in the capture only: it closes the session, and a row can expire between the capture and the restore. That gap remains for a domain.

**Tests.** `temporaryconstraints_test.go`.

**Cost.** `convalidated` becomes false for such a constraint, and for every `CHECK` of a user who may not use PL/pgSQL. A table with a constrained domain is read once more.
