# W49: a handoff renumbered the `ctid` values of a temporary table (partly fixed)

- **Found by:** A model tester.
- **Symptom:** A client read a `ctid` before a handoff. Its `DELETE ... WHERE ctid` afterwards deleted another row, without an error.
- **Cause:** The live rows are inserted again at the new primary, without the gaps of deleted ones. Their `xmin` changes too.
- **Fix:** A temporary table with rows blocks the handoff if the session's SQL, or stored code that it reaches, names `ctid`, `xmin` or a computed column.
- **Test:** `TestAHandoffRenumbersNoTemporaryRowsWhoseIdentifiersTheSessionMayKnow`.
- **Open:** A `ctid` that the session has guessed without reading one (`TestKnownBugAHandoffRenumbersTheRowsOfATemporaryTable`). Blocking the handoff for every table whose
  rows would be renumbered was tried. It removed that case, but a session that had only deleted a row no longer moved.
- **Cost:** Such a session must empty the table, or be terminated, even if it has read those columns only from other tables.
