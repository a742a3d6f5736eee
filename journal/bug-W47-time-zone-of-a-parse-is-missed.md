# W47: the gate misses the time zone of some Parses

- **Found by:** A model tester.
- **Symptom:** A prepared `timestamptz` constant moved by 9 h at a handoff, in seven cases.
- **Cause:** The server reports no setting that changes and returns within a round trip. The gate misses such a change by `COMMIT` or `ROLLBACK TO` before a repeated `SET LOCAL`, by a `SET LOCAL` with a computed name, by `EXECUTE` and by `UPDATE pg_settings`. It also takes a `PREPARE` in a `DO` block for an earlier one of that name.
- **Fix:** A `SET LOCAL` with a computed name counts as an assignment, which can close more sessions (`TestMovedStatementsGetTheRepliesOfDirectOnes`).
- **Open:** `EXECUTE` and `UPDATE pg_settings`, for which no fix was tried. W46's fix closes the sessions of the other cases.
- **Test:** `TestKnownBugATimeConstantChangesAtAHandoff` is expected to fail, for the `pg_settings` case.
