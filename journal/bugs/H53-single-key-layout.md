# H53: A store in the single-key layout was refused

- **Found by:** A model reviewer, by reading.
- **Symptom:** A control node did not start on a store or a backup in layout 1, which d60c6e8 opens.
- **Cause:** 8dfd4ee removed the reader.
- **Fix:** The reader is back, and the next write converts the store to layout 2, which d60c6e8 also reads.
- **Test:** `TestAnySequenceOfStatesReadsBack`.
- **Cost:** None.
- **Other formats:** The format versions, string constants and tagged fields of d60c6e8 were compared with today's. The only stored field that is gone is
  a record's `failover_epoch`, the consent to lose a data Redis's writes, which L14's fix made unnecessary. A record that has it still opens.
