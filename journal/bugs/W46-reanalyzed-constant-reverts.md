# W46: a handoff reverts a constant that the server had evaluated again

- **Found by:** A model tester.
- **Symptom:** After `SET TIME ZONE`, and an `ANALYZE` or a new `search_path`, a prepared count was 33 before a handoff and 24 after it.
- **Cause:** W9's fix restores a statement under the settings of its Parse. The server analyzes it again under the current ones after an invalidation, which the gate does not see.
- **Fix:** A moved statement equals the original after `DISCARD PLANS`. A session is named and closed if a statement has a time constant and the reported
  `DateStyle`, `IntervalStyle` or `TimeZone` differs from that of its Parse. Otherwise the restore analyzes it under the current settings.
- **Test:** `TestATimeConstantMovesWithItsValueAfterDiscardPlans`, `TestMovedStatementsGetTheRepliesOfDirectOnes`.
- **Cost:** Such sessions are closed even if a string only looks like a time. A full capture analyzes each `PREPARE` once more.

The first fix tried to keep a value that the server had computed under a setting which lasted for a part of one round trip. It followed assignments through SQL, stored code,
rollbacks and `EXECUTE`, closed the sessions, and still missed computed names. Its last test asked for more than PostgreSQL gives: on a direct connection, any `ANALYZE`
of a table in the statement reverts that value. That inference is deleted, and those sessions now move. So do sessions that changed `array_nulls`,
`transform_null_equals` or `timezone_abbreviations`.

Three things do not follow from `DISCARD PLANS`, and stay or are new:

- `standard_conforming_strings` applies before the analysis, so its assignments within a round trip are still followed (`TestAnUnreportedStringSyntaxAtAParseClosesTheSession`).
- A `PREPARE` can be invalid under the current settings, as `date '31/01/2027'` is. A Describe does not analyze it again, so the restore would have failed unannounced. The capture prepares a copy.
- A prepared connection has analyzed its statements under an earlier capture. It discards its plans if one of the unreported settings has changed since.

Moving the sessions with a changed time setting too would satisfy the invariant. They stay closed, since a date that silently changes its meaning was W9.
