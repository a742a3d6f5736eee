# D98: a procedure with a temporary `MEMORY` table failed from the adoption on

`disabled_storage_engines` also applies to temporary tables. It has the cause, the fix and the test of W75. See [W75](W75-keys-imposed-on-temporary-tables.md).
