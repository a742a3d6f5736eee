# H185: `mysqladmin refresh` made a primary fail over

- **Found by:** A model tester. Every session was closed, and the former primary was copied.
- **Cause:** It sends `RESET REPLICA, BINARY LOGS AND GTIDS`, and the refusal of [H134](H173-mysql-gtid-history.md) matched only the start of the list.
- **Fix:** The gate checks each item, also in the body of a stored program.
- **Test:** `TestTheGTIDsOfAPrimaryAreNeitherResetNorExtended`.
- **Cost:** `mysqladmin refresh` fails. `mysqladmin flush-logs flush-tables` does the rest of its work.
