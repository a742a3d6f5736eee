# W46: a handoff reverts a constant that the server had evaluated again

- **Found by:** A model tester.
- **Symptom:** After `SET TIME ZONE`, and an `ANALYZE` or a new `search_path`, a prepared count was 33 before a handoff and 24 after it.
- **Cause:** W9's fix restores a statement under the settings of its Parse. The server analyzes it again under the current ones after an invalidation, which the gate does not see.
- **Fix:** A reported change of `DateStyle`, `IntervalStyle` or `TimeZone` makes that setting ambiguous for every existing statement. A session with a time constant in one is named and closed.
  Comparing the settings only at the capture was tried first, and missed one that had returned to its first value.
  The server does not report a change that ends within its round trip. So a setting also becomes ambiguous for a statement that is used after a possible assignment
  in the same round trip, and for all statements if a transaction has changed it and assigned it again.
- **Open:** A use after an assignment whose name is computed, or through a view of `pg_settings`. Counting those was tried, and closed sessions that pipeline
  `set_config($1, $2, true)` for row-level security. The last case of `TestNoTimeConstantChangesAtAHandoff` is the expected failure.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes`, which had expected such sessions to move. `TestNoTimeConstantChangesAtAHandoff` has the unreported changes.
- **Cost:** Such sessions are closed even if the server has not analyzed the statement again, or if a string only looks like a time.
