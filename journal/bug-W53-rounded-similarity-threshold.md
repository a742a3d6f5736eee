# W53: a handoff rounds a `pg_trgm` threshold (partly fixed)

- **Found by:** A model tester.
- **Symptom:** After `SET pg_trgm.similarity_threshold = 0.6666666666666666`, a match changed from true to false at a handoff.
- **Cause:** The server shows a floating-point setting with six digits.
- **Fix:** The gate restores the literal from the session's SQL if no other rounds to the shown value, and that SQL has computed none. Otherwise a value with six digits closes the session, announced.
  So does a `similarity_threshold` that `show_limit()` tells from the shown value, such as that of `set_limit(0.5000001)`.
- **Open:** Any other computed value that rounds to fewer digits. `show_limit()` returns a `float4`, which hides `0.5 + 1e-9`, and the two word thresholds have no such function.
  Closing would hit every session that passes its threshold as a parameter.
  If stored code computes it, a literal of the session that rounds alike replaces it.
- **Test:** `TestASimilarityThresholdKeepsItsDigitsOrClosesTheSession`, which has that case as an expected failure.
- **Cost:** Sessions with a computed threshold of six or more digits are closed.
