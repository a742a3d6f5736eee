# L100: a session's div_precision_increment changed generated columns

**Found by** a model tester, in the fix of D92. After a healthy handoff, confirmed values of a stored generated column differed. Under `default_week_format`, a `CHECK` stopped the standbys.

**Cause.** That fix allowed both variables, since schema changes now carry their session's values. But a server also reads them when it opens a table, and a standby evaluates the expressions again for each row.

**Fix.** The gate again closes a session whose request leaves either one changed, as 8fd8432b did. A moved session follows the next primary's values.

**Options that lost.** Allowing them to readers: the table that a reader has opened serves writers too. Allowing them while no table has such an expression needs a watch on every schema change.

**Test.** `a variable of generated columns cannot stay changed`.

**Cost.** That part of D92 stays open. A procedure or a request of several statements that changes one, writes rows and sets it back is not detected.
