# W82: error 1053 could follow a commit

**Found by** a model tester. A client retried as the manual says, and paid twice.

**Cause.** The server uses the same code for a statement that its shutdown interrupts.

**Fix.** The gate closes the connection instead of forwarding that error. A close already means an unknown outcome.

**Options that lost.** Another code with SQLSTATE `08S01` would still be retried by pools.

**Test.** `TestTheServersOwnShutdownErrorNeverReachesTheClient`.

**Cost.** A procedure that signals 1053 closes its session.
