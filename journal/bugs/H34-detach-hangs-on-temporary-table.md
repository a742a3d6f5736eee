# H34: `detach` hung on a session with a temporary table

**Found by** a model tester.

**Symptom.** The primary stayed in its shutdown, with no failover.

**Cause.** The session's exit drops the table in a commit. That waited for a standby after the streams had ended, and no signal interrupts an exiting process.

**Fix.** Before the shutdown, the agent connects as a standby and acknowledges every position. An immediate shutdown was rejected, since it empties unlogged tables.

**Test.** `TestServersThatWereStartedByHand/stopped`.

**Cost.** A few milliseconds of the restart.
