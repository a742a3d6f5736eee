# T67: the transfer of unlogged tables blocked `CREATE INDEX CONCURRENTLY`

- **Found by** a model tester, as a lead: a cutover exited with 0 after a request had waited for 7.5 s, although no write had been held for over 0.5 s.
- **Symptom.** The first order was declined because "requests wait for 7.387s already". That request ended 54 ms after the order did, and the second order moved.
- **Cause.** The transfer kept its transactions open from its first pass to the end of the handoff, which in a batch includes the rendezvous. They had a transaction ID, and the snapshot of their last portal.
  `CREATE INDEX CONCURRENTLY` on any table of the database waits for that snapshot, and the creation of a logical slot for that ID. The handoff in turn waited for the statement.
  The tester's workload had both an unlogged table and that statement. Its log does not name the request, so that part is inferred. The package's tests had used the simple protocol, which keeps no portal.
- **Fix.** Each pass with writes flowing ends its transactions.
- **Test.** `TestNoStatementWaitsForATransferBetweenItsPasses`.
- **Cost.** The hold creates the three temporary functions again, on all connections at once; not measured. Such a statement still waits for a running pass.
