# R49: a rollback replaced earlier latency figures

- **Found by:** A model tester.
- **Symptom:** The rollback of a later batch replaced the figures of an earlier cutover. A split batch became the baseline, which gave "added -1,073 ms".
- **Cause:** A state was identified by its weights alone, and had one entry.
- **Fix:** A return to a state has its own entry, such as `shop@100 again`. A state is measured and predicted by its placement, as in a dry run, so a split is `start except orders-db`. A change of an owner restarts the measurement.
- **Test:** `TestARollbackKeepsTheFiguresOfTheStepThatFirstReachedItsState`, `TestASplitBatchIsNotTheBaseline`.
- **Cost:** Returns count toward the 64 stored states.
