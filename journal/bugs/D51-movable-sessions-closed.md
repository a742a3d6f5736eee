# D51: movable sessions were closed

- **Found by:** A model tester.
- **Symptom:** A `SET LOCAL transform_null_equals` before any `PREPARE` closed a session. So did `SET ROLE NONE` with a temporary table.
- **Cause:** W34's fix remembered an assignment for ever, and D1's checked the privilege of the default role.
- **Fix:** An assignment is forgotten if its transaction prepared nothing, and the check always assigns the role.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes`, `TestADryRunNamesASessionThatHasLostAPrivilegeOfItsRestore`.
- **Cost:** None.
