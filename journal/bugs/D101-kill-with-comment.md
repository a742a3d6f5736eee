# D101: KILL with a comment failed

**Found by** a model tester. A framework's tracing comment kept a query from being cancelled.

**Cause.** A pattern had to match the whole request.

**Fix.** The gate finds the id among the tokens of each `KILL`.

**Options that lost.** Giving the server's id in the greeting would break at the first handoff.

**Test.** `TestKillReachesTheConnectionThatTheGreetingHasNamed`.

**Cost.** One substring search for each request.
