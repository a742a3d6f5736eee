# W60: A past state's added latency changed

- **Found by:** A model tester.
- **Cause:** The page subtracted the latest baseline, which is measured again whenever every weight is 0.
- **Options:** Keeping the first baseline for ever would compare week twelve with the load of day one.
- **Fix:** Before a baseline is replaced, each later state stores its routes' figures from it. A stored state that precedes its baseline shows none.
  A state is named after the batch whose weight rose last, not the last in the plan.
- **Test:** `TestPastStateKeepsTheBaselineThatPrecededIt`, `TestStateIsNamedAfterTheBatchThatMovedLast`.
