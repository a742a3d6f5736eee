# D91: `UPDATE …; SELECT ROW_COUNT()` could close a session at a handoff

A pattern over the request's text guessed who would notice the lost count. It has the cause, the fix and the tests of W86. See [W86](W86-dry-run-changes-row-count.md).
