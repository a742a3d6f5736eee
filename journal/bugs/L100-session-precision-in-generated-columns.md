# L100: a session's div_precision_increment changed generated columns

**Found by** a model tester, in the fix of D92. After a healthy handoff, confirmed values of a stored generated column differed. Under `default_week_format`, a `CHECK` stopped the standbys.

**Cause.** That fix allowed both variables, since schema changes now carry their session's values. But a server also reads them when it opens a table, and a standby evaluates the expressions again for each row.

**Fix.** The gate again closes a session whose request leaves either one changed, as 8fd8432b did. A moved session follows the next primary's values.

**Options that lost.** Allowing them to readers: the table that a reader has opened serves writers too. Allowing them while no table has such an expression needs a watch on every schema change.

**Test.** `a variable of generated columns cannot stay changed`.

**Cost.** That part of D92 stays open.

## What was left

On a stock server, the precision stays with the open table. It changed other sessions' rows after a mere `SELECT` with a `SET_VAR` hint, and after the `ALTER TABLE` that the gate allowed.
`default_week_format` has no such effect: a definition stores `WEEK()` with its second argument.

| Path | Fix (`precision.go`) |
|---|---|
| A request, a hint or a procedure that sets the variable and can open a table; `SET GLOBAL` | Refused before it runs, but only while some table has a division in a generated column, an index or a `CHECK` |
| A schema change | The table is closed on the primary [before any client uses it](../mysql-unlogged-state.md#repairs-under-the-statements-lock), and on each standby |
| Dynamic SQL | The tracker reports it. The request gets an error, and those tables are closed and compared. |

The test is `TestNoSessionOpensATableWithADivisionUnderItsOwnPrecision`. While one such table exists, a report that uses only others is refused too, since views and triggers hide what a statement opens.
The first such request after a schema change reads the dictionary, which delays its event loop.

**Open:** a direct client of an adopted server, an event, and dynamic SQL that ends with an error (`TestKnownBugADirectClientWritesADivisionUnderItsOwnPrecision`). Stock replication differs in the same way.
No table shows the precision of an open table, and the time of the variable's last `SET` is that of the gate's last login.
A marker as in [L106](L106-mysql-session-time-zone.md) cannot carry it: no event has the variable, and the session that has opened the table may only have read it.
A test of that marker showed that `DAYNAME` and `NO_UNSIGNED_SUBTRACTION` also keep the value of the session that has opened the table. The gate does not refuse those, since many pools set `sql_mode` at each login.
