# L76, L97: a hidden `sql_log_bin = 0` or `binlog_format` lost confirmed writes

- **Found by:** A model tester.
- **Symptom:** A write in a procedure, in a multi-statement request or by a direct client was missing after the next change of the primary (L76). So was the value of a session that had kept `STATEMENT` since before the adoption (L97).
- **Cause:** The gate relied on the session tracker, which reports after the request and can be switched off.
- **Fix:** The gate refuses the text before it runs, and any `CALL` that reaches such a procedure. The adoption names such sessions. For the rest, the server's own record of the last `SET sql_log_bin`, or a statement in the binary log, starts a comparison, which blocks every seal and ends in a copy if a standby differs. [The design](../mysql-unlogged-state.md) has the options that lost.
- **Test:** `TestAWriteWithoutTheBinaryLogIsRefusedBeforeItRuns`, `TestAWriteThatHasBypassedTheGateAndTheBinaryLogReachesTheStandbyByACopy`, `TestAnAdoptionNamesASessionThatLogsStatementsAndADetachLiftsAnUnansweredWait`. Still open: a failover between such a bypassing write and the end of the comparison (`TestKnownBugAFailoverBeforeTheComparisonLosesADirectUnloggedWrite`).
- **Cost:** A harmless `SET sql_log_bin`, as in the procedures of `sys`, causes a comparison too, and that delays a rollback.
