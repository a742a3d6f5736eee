# S35, and S34 for `batch finalize`: forward commands escaped pauses and approvals

**Found by** a model tester.

**Cause.** Only an advance read the pause, and only an advance's approval had a scope. An abort replaced the pause, although the role `on-call` may abort and may not resume.

**Fix.** `stopOnRestriction` applies the pause and the calendar to every forward command, and to a finalize again just before its commit. An approval covers the members of its batch for a handoff and `batch finalize`,
and those of the plan for `rehearse` and `finalize`. The abort of a caller who may not resume keeps the pause. An operator's abort still ends it, as before.

**Test.** `rollout/forward_test.go`.

**Cost.** One optional field each in a command and in the migration state. A control node of 8fd8432b ignores them.
