# W97: the invisible key of a permanent table replaced LAST_INSERT_ID()

- **Found by:** A model tester. Of two rows that were inserted with `LAST_INSERT_ID()` into a new table without a key, the second belonged to another order. 8fd8432b does the same.
- **Cause:** The key that [L103](L103-mysql-standby-updates-wrong-row.md) needs is an `AUTO_INCREMENT` column.
- **First fix:** That column has a comment, by which the gate recognizes a request that is one `INSERT`, `REPLACE` or `LOAD DATA` into its table. The gate saves `LAST_INSERT_ID()` in a user variable before the request,
  removes the number from the OK packet, and sets the value back before the next statement (`insertid.go`, `session/insertid.go`). A statement that reads only the insert's warnings or `ROW_COUNT()` runs first.
- **Options that lost:** A key with `DEFAULT (UUID_TO_BIN(UUID()))` failed on 8.4.2: an `INSERT` without a column list does not evaluate the default of an invisible column. A trigger that supplies the key breaks
  `DROP my_row_id` and a `RENAME` to another schema. Without a key, a standby updates wrong rows.
- **Test:** `TestTheAgentsKeyDoesNotReplaceLastInsertID`, and `the agent's key does not show in any reply`, which compares each byte with a direct session on a table without a key.
- **Cost:** None in a database that has never had such a key. Otherwise one query of the dictionary for each written table after a schema change, and up to two more round trips between the gate and its server for each such insert.
  A prepared statement that reads both `ROW_COUNT()` and `LAST_INSERT_ID()` directly after one gets error 1053.
- **Found in review:** The gate's `SET` gave a following procedure a `ROW_COUNT()` of 0. The gate now lists the stored programs that read it, and runs such a request first.
  A list in each second stalled all sessions for up to 0.34 s with 500 procedures (T66), so it is read twice after each schema change (`TestStoredProgramsAreNotReadAgainBeforeTheNextSchemaChange`).
- **What that left:** The gate cannot act between the statements of a procedure, an event or a request with several (`TestKnownBugTheAgentsKeyReplacesLastInsertIDInAProcedure`). It also leaves an insert through a view or by `EXECUTE`,
  one that calls `LAST_INSERT_ID(n)` or reads the previous statement's diagnostics, and a key of 8fd8432b, which cannot be told from the application's own. By reading, a temporary table that hides such a table by its name is taken for it.
- **Final fix:** [The key is gone](L103-mysql-standby-updates-wrong-row.md#the-key-is-gone), and all of the code above with it. That also ends the error 1053. The test is `TestATableWithoutAKeyHasOnlyTheColumnsOfItsApplication`.
  A table that 8fd8432b has given a key keeps it until its owner drops it, as the changelog says.
