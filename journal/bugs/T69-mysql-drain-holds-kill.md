# T69: a drain holds the `KILL QUERY` that would end it (open)

- **Found by:** A model tester, with knex's timeouts. With a client that always cancels a long query after 300 ms, each of two handoffs aborted, and the `KILL` waited for up to 0.75 s.
- **Cause:** A `KILL` is a request like any other, so the hold delays it, and the drain waits for the query.
- **Attempt that failed:** `MayUnblockOthers` let it pass. The handoffs still aborted. By reading, the gate's restore of the captured session's diagnostics uses up that exemption, and the session is then captured again.
  A `KILL` that passed would also miss a query that is itself held, and most drivers send it on a new connection, whose login is held.
- **Test:** `TestKnownBugADrainHoldsAKill`.
