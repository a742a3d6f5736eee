# R40: the dashboard showed that a step had added -14 ms

This entry covers only the dashboard's part.

- **Found by** a model tester, in the calendar view, for a batch that the route hardly uses.
- **Cause.** The figure is the difference of two sampled means, and that table omitted its sampling error. The figure itself was right.
- **Fix.** It has the same 95% margin as the latency view. A step that an earlier version has measured has none.
- **Test.** `TestCalendarSaysWhetherTheDeadlineHoldsWhatMovesNextAndWhatEachStepCost`.
