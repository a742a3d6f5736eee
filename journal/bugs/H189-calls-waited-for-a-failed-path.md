# H189: with the preferred path down, no rollback could return a database

- **Found by** a model tester, with two paths between the sites.
- **Symptom.** With one advisory lock or unlogged table, every hold aborted. With 60 idle sessions, eight preflights in a row failed.
- **Cause.** Each call between nodes tried the paths in order. One inside the hold spent the dial timeout of 1 s on the failed path, and one that got a pooled connection spent its whole deadline.
- **Fix.** A call that fails, or is unanswered for 500 ms, starts a handshake on each path in turn, at most once a second for each node. Calls begin with the first path that has completed one.
  While that is not the preferred path, they repeat the probe.
- **Rejected.** Demoting a path whose call has failed. A cancelled call would send the next one to a second path that may be down.
- **Test.** `TestCallsAvoidASilentPathUntilItAnswers`. The tester's three cases exit with 0, after 9.3, 2.3 and 0.8 s.
- **Cost.** The first calls to each node after a failure still wait, so one attempt can be declined or abort. A node with one path is never probed.
