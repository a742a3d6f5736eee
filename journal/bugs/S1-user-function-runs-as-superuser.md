# S1: the agent ran a user's function as the superuser

**Found by** a model tester.

**Symptom.** A function in a partial index's predicate logged the superuser's name during a handoff.

**Cause.** The planner evaluates the constant parts of a table's index and statistics expressions. The warm-up, `verify` and the check of unlogged tables all planned queries of users' tables.

**Fix.** The warm-up reads blocks with `currtid2`, and the other two use `COPY`, none of which plans. Each standby's agent hashes the output of its `COPY`, so no row crosses the link. `COPY` needs a query for materialized views and stored generated columns. For those, `verify` locks the definition and the schema's name, and skips the relation if an expression uses an object that no superuser owns. `SET ROLE` was rejected, since a function can undo it.

**Test.** `TestNoFunctionOfAUserRunsAsTheSuperuser`, `TestNeitherThePreflightNorTheWarmUpRunsAUsersFunction`.

**Cost.** Those skips, and the agents' CPU time for the hash.

**The extensions' functions** were called by name, one round trip after their owner was checked, so the owner of their schema could race that check. The warm-up now calls `pg_prewarm` by its OID (`TestAFunctionThatTakesTheNameOfTheExtensionsIsNotCalled`). A WAL sender refuses such a call, so near a connection limit indexes reach only the page cache. `verify` connects as one, and therefore locks the rows of `bt_index_check` and its schema on the primary for each table (`TestTheNameOfTheIndexCheckerCannotChangeBeforeItsCall`).
