# A locked-out client resumed

- **Found by:** A model tester.
- **Symptom:** A client kept writing after a `reject` rule and `pg_terminate_backend`.
- **Cause:** An idle moved session had no server process to terminate, and a dead prepared connection still counted as proof of its login.
- **Fix:** Every idle session connects within 2.5 s. One that needs a new connection passes `pg_hba.conf` again, and a prepared connection proves the
  login only if it works.
- **Test:** `TestAnIdleMovedSessionCanBeTerminated`, `TestARejectedAndTerminatedClientDoesNotResumeAfterAHandoff`.
- **Cost:** Without a prepared connection, a session whose rule was removed is closed, which a plain server would keep.
