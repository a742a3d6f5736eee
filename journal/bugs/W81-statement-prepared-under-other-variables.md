# W81: a moved statement was prepared under other variables

**Found by** a model tester. Its collation, time zone and locale changed, and so did its rows.

**Cause.** `SET NAMES` does not report the collation, and the restore set the other variables after the statements.

**Fix.** The gate tracks the 14 variables that a preparation reads, and stores with each statement those that have changed since. After `SET NAMES`, a hidden self-assignment makes the tracker report the collation. A capture refuses a session whose tracked values differ from its real ones.

**Options that lost.** Tracking `*` adds `statement_id` to each reply. A hidden `SELECT` would change `FOUND_ROWS()`.

**Test.** Both differential tests.

**Cost.** One more local round trip after `SET NAMES` and `COM_RESET_CONNECTION`.
