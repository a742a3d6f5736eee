# W20: a deposed primary answered direct clients (partly open)

**Found by** a model tester.

**How it showed.** The primary's agent was paused and another replica took over. A client that bypassed the proxy read old data there. When it cancelled
its waiting commit, PostgreSQL reported success with a warning, and the rewind discarded the row.

**Cause.** Only the agent stopped a deposed server. PostgreSQL ends the wait for a standby on a cancel request, and has no setting against that.

**Fix.** A watchdog outlives a paused or dead agent, polls the site store, and suspends or kills the primary once a later epoch is recorded.

Stopping the server as soon as the lease ends was rejected on paper. The lease also ends when nobody can take over, as while the other two agents are down. A kill
would then empty the unlogged tables, and a suspension would leave a frozen server behind an agent that was stopped on purpose.

**Test.** `TestADeposedPrimaryIsStoppedWhileItsAgentIsPausedOrDead`, which also holds the expected failure.

**Cost.** Two idle processes for each agent with a PostgreSQL primary.

**Open.** A commit that is cancelled before the election is still confirmed. The kill races with the successor's promotion, and does not happen
while the host is cut off from the site store. Closing direct access removes all three cases.
