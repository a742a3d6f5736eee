# W53: a handoff rounds a `pg_trgm` threshold

- **Found by:** A model tester.
- **Symptom:** After `SET pg_trgm.similarity_threshold = 0.6666666666666666`, a match changed from true to false at a handoff.
- **Cause:** The server shows a floating-point setting with six digits.
- **Fix:** The capture reads every assigned floating-point setting from its variable in the server process. It finds that variable by assigning an improbable value in a
  transaction that it rolls back, and searching the static data for it. That needs no symbol and no structure layout, and works for any module.
- **Test:** `TestAFloatingPointSettingKeepsItsDigitsOrClosesTheSession`, with and without the memory.
- **Cost:** Two round trips and one search, once for each postmaster and built-in setting, and once for each process and setting of a module.

| Option | Result |
|---|---|
| Restore the literal from the session's SQL | The first fix. It remains for a server whose memory is unreadable. |
| Compare with `show_limit()` | Deleted. A `float4` hides `0.5 + 1e-9`, and the word thresholds have no such function. |
| Probe the operator with strings of known similarity | Rejected. The fractions next to 1/2 need millions of trigrams. |
| Find the variables in the probe session | Rejected. It would have to load each module, and a library can be replaced on disk. |

Without the memory, a threshold that is not a literal in the session's own SQL now closes the session, announced. That includes a parameter, which used to move.
Other floating-point settings keep their six digits there.
