# W99: a renamed MySQL table issued a number again

- **Found by:** A model tester. After a rolled-back insert, a `RENAME TABLE` and a handoff, the number was drawn again.
- **Cause:** [Counters](W80-mysql-auto-increment-issued-again.md) are logged by name, and read only for tables with a property or a counted insert. A new name has neither.
- **Fix:** The entry of a renaming moves the property, or creates one that the next read corrects.
- **Test:** `TestARenamedTableKeepsItsCounterAndADetachKeepsGlobalValues`.
