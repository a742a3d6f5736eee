# H177: no copy started under `max_prepared_stmt_count = 0`

- **Found by:** A model tester. The dry run passed, and the adoption never ended.
- **Cause:** The temporary server of a copy inherits that option, and its initialization prepares statements.
- **Fix:** It has its own limit, like the other options of [H148](H148-mysql-adoption-never-ended.md).
- **Test:** The option file in `hostoptions_test.go`.
