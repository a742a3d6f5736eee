# W75, D98: the server's required settings applied to temporary tables

**Found by** a model tester. An insert into a temporary table without a key replaced `LAST_INSERT_ID()`, and a procedure with a temporary `MEMORY` table failed.

**Cause.** `sql_generate_invisible_primary_key`, `sql_require_primary_key` and `disabled_storage_engines` do not distinguish temporary tables, which are never replicated.

**Fix.** The agent no longer imposes the two key settings, and leaves `MEMORY` and `MyISAM` enabled. Permanent tables are protected by the checks of their own statements, and by the findings.

**Options that lost.** Switching the settings off around each `CREATE TEMPORARY TABLE` misses procedures, and needs a privilege.

**Test.** `TestDifferential`, whose procedure `use_scratch_tables` failed before.

**Cost.** The gate must find temporary tables of every engine, as for W77.
