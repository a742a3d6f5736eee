# R2: The analysis passed a site that hangs

- **Found by:** A model tester.
- **Symptom:** An advance reached 100 while half of the target's calls got no answer. Stalled bodies and 404 passed too.
- **Cause:** A call counted only when it ended, and one whose client left during the body counted as a success.
- **Fix:** Reports include open calls: their age counts as latency, and those over 5 s block the stage if the source site has none. An abandoned body is an outcome of its own, which is compared like 404.
- **Test:** `TestUnansweredCallIsReportedAsSlowAndOverdue`, `TestResponseWhoseClientLeavesBeforeItsEndIsNoSuccess`, `TestOverdueCallsBlockOnlyIfTheSourceSiteHasNone`, `TestOutcomeVerdicts` and `TestOverdueCallsAtTheTargetSiteBlockAnAdvance`.
- **Cost:** Three map updates under a mutex for each call. In a stratum with long polls at both sites, only the latency check sees hanging calls.
