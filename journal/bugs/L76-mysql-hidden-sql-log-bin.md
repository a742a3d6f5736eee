# L76, L97: a hidden `sql_log_bin = 0` or `binlog_format` lost confirmed writes

- **Found by:** A model tester.
- **Symptom:** A write in a procedure, in a multi-statement request or by a direct client was missing after the next change of the primary (L76). So was the value of a session that had kept `STATEMENT` since before the adoption (L97).
- **Cause:** The gate relied on the session tracker, which reports after the request and can be switched off.
- **Fix:** The gate refuses the text before it runs, and any `CALL` that reaches such a procedure. The adoption names such sessions. For the rest, the server's own record of the last `SET sql_log_bin`, or a statement in the binary log, starts a comparison, which blocks every seal and ends in a copy if a standby differs. [The design](../mysql-unlogged-state.md) has the options that lost.
- **Test:** `TestAWriteWithoutTheBinaryLogIsRefusedBeforeItRuns`, `TestAWriteThatHasBypassedTheGateAndTheBinaryLogReachesTheStandbyByACopy`, `TestAnAdoptionNamesASessionThatLogsStatementsAndADetachLiftsAnUnansweredWait`. Still open: a failover between such a bypassing write and the end of the comparison (`TestKnownBugAFailoverBeforeTheComparisonLosesADirectUnloggedWrite`).
- **Cost:** A harmless `SET sql_log_bin`, as in the procedures of `sys`, causes a comparison too, and that delays a rollback.

## What was left

**Fixed: dynamic SQL that sets the variable back.** A procedure that built `SET sql_log_bin = 0` from strings, wrote, and set it to 1 again was confirmed, since the gate looked only at the last value.
The tracker reports every assignment. If a request can run dynamic SQL and reports one, it now ends with an error, and the comparison follows. A procedure is known to the gate before the reply to its creation.
The test is `TestDynamicSQLThatSetsTheBinaryLogBackConfirmsNothing`. Such a request is also refused if it only sets the value 1.

**Open: a direct client, an event, or a session that switches the tracker off.** An adopted server confirms an unlogged write by itself: it sends the agent nothing, and waits for nothing. If its host then dies, the only copy is gone.
So a fix must make the server refuse the assignment.

| Option | Why it lost |
|---|---|
| A setting | The server checks only three privileges, and that no transaction or function is open. `init_connect` skips administrators, and the rewriter plugin ignores `SET`. |
| Revoke those privileges, or write to the server's memory | See [the design](../mysql-unlogged-state.md). |
| An audit plugin | It would load our own code into a production server, built for each release. |
| For gated sessions, read `variables_info` before each reply to dynamic SQL | That record is global, and so is the barrier: one harmless procedure of `sys` would hold every session's replies for a comparison. |
