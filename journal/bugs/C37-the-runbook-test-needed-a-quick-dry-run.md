# C37: the runbook's test needed a quick dry run

- **Found by** CI, once.
- **Cause.** The test required a predicted stall from the earlier handoff, which had taken 57 ms. A dry run shows its own figure if that is over twice as long, and 0.8 s after the cutover it measured 188 ms.
- **Fix.** The test accepts that figure only if it is over twice each stall that the output has reported for the resource.
- **Test.** `TestRunbookLeadsFromThePlanToADetachedDatabase`. Its new check also passes on the output of the failed run.
