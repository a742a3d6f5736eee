# W108: a detach lowered `innodb_io_capacity`

- **Found by:** A model tester. After `SET GLOBAL` of 30,000 and a higher maximum, the detached server had 20,000.
- **Cause:** A start applies persisted values in the order of their assignment, and the capacity preceded its maximum.
- **Fix:** A raised capacity is persisted last.
- **Test:** `TestARenamedTableKeepsItsCounterAndADetachKeepsGlobalValues`.
- **Cost:** None.
