# A prepared FETCH crashed the primary

- **Found by:** A model tester.
- **Symptom:** A handoff ended the primary with SIGSEGV when a session had prepared `FETCH` and closed its cursor.
- **Cause:** The capture sent Describe for every statement, and PostgreSQL dereferences the missing portal.
- **Fix:** The gate takes the columns from the client's own Describe, and describes a statement only right after parsing it. That left a false `0A000`
  when the cursor later had other columns, so a `FETCH` is exempt from the comparison.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes`, the `FETCH` cases.
- **Cost:** None. An agent of the first release still has the crash.
