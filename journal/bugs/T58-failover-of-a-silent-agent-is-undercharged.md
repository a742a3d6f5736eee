# T58: a cutover charges too little for the failover of a silent agent (open)

**Found by** the scenario `advance/rendezvous/pause_agent@source`, on four cores at a load average of 130.

**How it showed.** The failover stopped writes for 3.5 s. The resource then moved, another aborted, and the undo brought the total to 5.15 s.

**Cause.** The leader charges the lost order's budget of 2.5 s. It sees neither when the agent fell silent nor when the new primary first saved a write.

**What would fix it.** The new primary could report that outage with its first result. Ending every cutover at such a failover would also do, but no batch would then move through a power loss.

**Test.** `TestKnownBugTheFailoverOfASilentAgentIsChargedTooLittle`.
