# Long transactions aborted every handoff

- **Found by:** A model tester.
- **Symptom:** A `pg_dump` or steady 2 s transactions aborted handoffs after a clean dry run, and nobody was named.
- **Cause:** The hold began regardless of open transactions.
- **Fix:** A cutover waits for them or makes a gap, and results name the sessions; see [long-transactions.md](../long-transactions.md).
- **Test:** `TestACutoverWaitsForADumpAndMakesAGapBetweenSteadyLongTransactions`.
- **Cost:** A long transaction can start up to 2.5 s late.
