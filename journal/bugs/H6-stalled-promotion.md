# H6: a promotion with a stalled replay never ended

**Found by** a model tester.

**How it showed.** A standby whose startup process was suspended won the election, and the database took no write for as long as that lasted.

**Cause.** The wait for the promotion had no check of progress, and the agent kept its lease.

**Fix.** A winner whose startup process does no work for 2.5 s starts another election, and ranks last among equal logs. A standby in that state is restarted
if the new primary waits for it. The timeout doubles with each stall in a row.
`status` names a standby as unhealthy once its startup process is suspended with WAL left to replay.

**Test.** "stalled replay" in `TestEverySavedRowAndEveryReplicaComesBackAfterAFaultOfOneLog`; `TestAWinnerThatCannotOpenIsReplaced`.

**Cost.** One more election. Such a restart closes the standby's readers.
