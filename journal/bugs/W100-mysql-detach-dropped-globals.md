# W100: a detach dropped the values of `SET PERSIST`

- **Found by:** A model tester. After a change of the primary and a detach, the time zone, the SQL mode and the event scheduler had their old values.
- **Cause:** A promotion applies such values by `SET GLOBAL`, and a detach restarts the server.
- **Fix:** Before that restart, the agent persists the log's values, and removes each persisted one that this run has since changed.
- **Option that lost:** The option file cannot hold every variable, and a persisted value overrides it.
- **Test:** `TestARenamedTableKeepsItsCounterAndADetachKeepsGlobalValues`.
- **Cost:** A value of `SET GLOBAL` now outlasts later restarts of the detached server too. The log does not say which of the two statements has set it.
