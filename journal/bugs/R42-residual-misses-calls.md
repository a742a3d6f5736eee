# R42: `residual` missed the calls before a restart

**Found by** a model tester.

**Cause.** A report held the counts since the previous one, and only a long silence counted as a gap.

**Fix.** Each report names the proxy's run and the range of reports that it covers. A proxy is measured only if its ranges join into one, of a run that began earlier. `residual` also waits for one report of each proxy after its duration,
so that the last second counts.

**Test.** `TestAMeasurementIsCompleteOnlyWithEveryReportOfOneRun`.

**Cost.** `residual` takes up to one report interval longer, and exits with 5 after a restart. Proxies and control nodes of 8fd8432b send no range, so only silence shows their gaps.
