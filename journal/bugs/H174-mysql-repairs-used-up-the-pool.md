# H174: concurrent repairs used up the agent's connections to MySQL

- **Found by:** A model tester, before any release. Of six concurrent `CREATE TABLE ... SELECT`, two stayed without a key, and each further schema change held all commits for seconds.
- **Cause:** Each repair kept one of the pool's four connections.
- **Fix:** The pool's limit grows by one for each repair.
- **Test:** `TestRepairsLeaveTheAgentItsConnections`.
- **Cost:** Those connections count towards `max_connections`.
