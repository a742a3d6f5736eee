# T66: MySQL inserts stalled every session of the gate once a second

- **Found by** a model tester, who tried to break the fix of W97. No release had it.
- **Symptom.** With 500 procedures of which one reads `ROW_COUNT()`, inserts into a table with the invisible key stalled unrelated sessions for 0.34 s in each second.
- **Cause.** The gate listed the readers of `ROW_COUNT()` on its event loop, and kept the list for only 1 s.
- **Fix.** It lists them only after a schema change (203461f2). The tester's script passes.
- **Cost.** Two stalls of up to 0.18 s remain after a schema change.
- **Later.** That code went with [the invisible key](L103-mysql-standby-updates-wrong-row.md#the-key-is-gone).
