# W77: a handoff dropped a temporary MEMORY table

**Found by** a model tester. The next `DELETE` emptied the permanent table of that name.

**Cause.** Only InnoDB lists its temporary tables.

**Fix.** The inspection also reads the memory that the session's thread has allocated for open tables of the other engines.

**Options that lost.** `SET binlog_format` fails for a session with temporary tables, but needs a privilege. Reading `CREATE` statements misses procedures.

**Test.** `a dry run names what cannot move`, for seven engines.

**Cost.** About 0.5 ms more for each capture. A thread that has opened a permanent table of such an engine is closed too.
