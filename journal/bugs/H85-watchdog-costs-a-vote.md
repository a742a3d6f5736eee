# H85: the watchdog's kill blocked the next election

**Found by** a model tester, who attacked the fix of W20 before its release.

**How it showed.** The primary's agent was paused for 3 s, and then its successor's host died. No primary was elected while that host was down.

**Cause.** The resumed agent took the kill for a crash, after which a replica votes only once it has caught up.

**Fix.** While the agent's process exists, the watchdog only suspends the server, and the agent then demotes it as before. A first version killed the
postmaster's children, so a server that was paused and resumed together with its agent still crashed.

**Test.** `TestADeposedPrimaryIsStoppedWhileItsAgentIsPausedOrDead`.

**Cost.** Meanwhile that server's direct clients wait instead of getting an error.
