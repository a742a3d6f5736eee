# W47: the gate misses the time zone of some Parses

- **Found by:** A model tester.
- **Symptom:** A prepared `timestamptz` constant moved by 9 h at a handoff, in seven cases.
- **Cause:** The server reports no setting that changes and returns within a round trip. The gate misses such a change by `COMMIT` or `ROLLBACK TO` before a repeated `SET LOCAL`, by a `SET LOCAL` with a computed name, by `EXECUTE` and by `UPDATE pg_settings`. It also takes a `PREPARE` in a `DO` block for an earlier one of that name.
- **Fix:** These count as assignments: a `SET LOCAL` with a computed name, `RESET ALL`, an `UPDATE` of `pg_settings` or of a view of it, and the `EXECUTE` of a statement that assigns
  a setting. W46's fix closes the sessions of the other cases.
- **Test:** `TestNoTimeConstantChangesAtAHandoff`, `TestMovedStatementsGetTheRepliesOfDirectOnes`.
- **Cost:** More sessions are named and closed, among them every one that has created a temporary view of `pg_settings`.
