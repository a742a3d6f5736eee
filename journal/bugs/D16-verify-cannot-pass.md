# D16: `verify` could not pass after `finalize`, or with some expression indexes

**Found by** a model tester.

**Symptom.** It waited for the closed site, or skipped the table.

**Cause.** It dialed every replica of the inventory, and planned its queries without the application's `search_path`.

**Fix.** It leaves the closed site out, and reads tables without a plan.

**Test.** `TestNorthIsRehearsedThenFinalizedAndSwitchedOff`, `TestExpressionsThatRelyOnTheApplicationsSearchPathAreCompared`.

**Cost.** A materialized view or a table with stored generated columns is skipped if an index uses a user's function.
