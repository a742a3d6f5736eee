# W102, W104: with the invisible key, Rails deleted nothing

- **Found by:** A model tester. After `create_join_table`, `user.roles.destroy(admin)` sent `DELETE ... WHERE my_row_id IS NULL`, and succeeded. 8fd8432b adds the same key.
  A temporary copy of such a table still replaced `LAST_INSERT_ID()`, and a new procedure could read a `ROW_COUNT()` of 0 (W104).
- **Cause:** The catalog shows the key, and `SELECT *` omits it. W104 was in the code that hid its numbers.
- **Fix:** The agent adds no key. [L103](L103-mysql-standby-updates-wrong-row.md#the-key-is-gone) has what replaces it, and the cost. The usual later `ADD id ... PRIMARY KEY` is now allowed on a table of up to 32 MiB
  without a trigger, whose rows the capture [rewrites](L101-mysql-gaps-of-the-unlogged-state.md).
- **Option that lost:** Hiding the column would mean rewriting each result of `SHOW` and of `information_schema`.
- **Tests:** `TestATableWithoutAKeyHasOnlyTheColumnsOfItsApplication`, `TestTheGateNumbersATableWithoutAKeyOnlyIfItsRowsCanBeRewritten`. The tester's Rails script passes.
