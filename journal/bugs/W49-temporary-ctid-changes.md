# W49: a handoff renumbered the `ctid` values of a temporary table

- **Found by:** A model tester.
- **Symptom:** A client read a `ctid` before a handoff. Its `DELETE ... WHERE ctid` afterwards deleted another row, without an error.
- **Cause:** The live rows are inserted again at the new primary, without the gaps of deleted ones. Their `xmin` changes too.
- **Fix:** The capture reads each row's `ctid`. The restore fills the gaps with rows that it then deletes, and compares the result.
- **Test:** `TestMovedTemporaryRowsKeepTheirCtidValues`.
- **Cost:** A table with gaps is restored row by row. [session-state.md](../session-state.md) has the times.

| Option | Result |
|---|---|
| Block the handoff if the session's SQL or stored code names `ctid`, `xmin` or a computed column | The first fix. It missed a guessed `ctid`. It stays, since no restore can reproduce an `xmin`. |
| Block for every table that would be renumbered | A session that had only deleted a row no longer moved. |
| Compute the fillers from the rows' sizes, for one `INSERT` | Rejected. Compression, dropped columns and the fill factor change those sizes, and the free space map sends rows to earlier pages. |
| **Insert in a PL/pgSQL loop until each row lands at its `ctid`** | Chosen. It needs no model of a page. An agent of cc449ca runs the same commands. |

One layout cannot be rebuilt in one transaction: a page that the server has pruned and refilled has more line pointers than fillers fit. Blocking would
stop the cutover for a table that was updated row by row, which moves today. Such a table, or one whose owner may not use PL/pgSQL, moves with other `ctid` values.
The dry run lists its session as `at_risk`, and once the comparison has failed, a statement that can read a `ctid` closes the session before it runs.
The dry run's prediction also lists some tables with values in TOAST that then keep their `ctid` values.

A later review found two requests that skipped that check: a text of over 1 MiB, which is scanned in the background, and a function call by OID. Both are now checked, or close the session.
A session that has read a `ctid` never moves with such a table, so no value that a client holds goes stale. What remains is a documented difference in values that it has not read.
