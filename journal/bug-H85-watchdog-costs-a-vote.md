# H85: the watchdog's kill blocked the next election

**Found by** a model tester, who attacked the fix of W20 before its release.

**How it showed.** The primary's agent was paused for 3 s, and then its successor's host died. No primary was elected while that host was down.

**Cause.** The resumed agent took the kill for a crash, after which a replica votes only once it has caught up.

**Fix.** While the agent's process exists, the watchdog suspends the postmaster and kills only its children. The agent then demotes the server as before.

**Test.** `TestADeposedPrimaryIsKilledWhileItsAgentIsPausedOrDead`.

**Cost.** Meanwhile a new direct connection to that server waits instead of being refused.
