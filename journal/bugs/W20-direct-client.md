# W20: a deposed primary answered direct clients

**Found by** a model tester.

**How it showed.** The primary's agent was paused and another replica took over. A client that bypassed the proxy read old data there. When it cancelled
its waiting commit, PostgreSQL reported success with a warning, and the rewind discarded the row.

**Cause.** Only the agent stopped a deposed server. PostgreSQL ends the wait for a standby on a cancel request, and has no setting against that.

**Fix.** A watchdog outlives a paused or dead agent, polls the site store, and suspends or kills the primary once a later epoch is recorded.

An agent that is cut off from its peers and the site store learns of no election. After 10 s without a lease it closes direct access, until it has one again. Doing so at once would
disconnect clients at each restart of an agent on a loaded site, and would still race with the election.

**Test.** `TestADeposedPrimaryIsStoppedWhileItsAgentIsPausedOrDead`, which also holds the expected failure; `TestServersThatWereStartedByHand/unleased`.

**Cost.** Two idle processes for each agent with a PostgreSQL primary. While the site's other two agents are down, only the `allowed_direct_clients` can read the primary.

**Open.** A commit that is cancelled before the election is still confirmed, which nothing outside the server can prevent. The kill races with the successor's promotion. A host that is
cut off answers for 10 s, and for longer if its agent is dead too or the client is allowed. Closing direct access removes these cases.

**Since then.** [Private servers](../private-servers.md) close these cases (`TestADirectClientSeesNeitherUnsavedNorStaleData`). The above applies only until an adopted server's first restart.

## Two regressions

One `detach` failed because the released server exited at its start. By reading, the periodic refresh could bind the address again between the close and that start.
`TestARefreshAfterCloseLeavesTheAddressToTheReleasedServer` shows that race. The failed run's server log was not kept, so it is the likely cause, and not a proved one.

`onboard` now needs a switchover within the site, which would empty unlogged tables and is therefore declined for them. That is open as D87.
