# W49: a handoff renumbers the `ctid` values of a temporary table

- **Found by:** A model tester.
- **Symptom:** A client read a `ctid` before a handoff. Its `DELETE ... WHERE ctid` afterwards deleted another row, without an error.
- **Cause:** The live rows are inserted again at the new primary, without the gaps of deleted ones.
- **Fix:** Open, and not yet attempted.
- **Test:** `TestKnownBugAHandoffRenumbersTheRowsOfATemporaryTable`.
