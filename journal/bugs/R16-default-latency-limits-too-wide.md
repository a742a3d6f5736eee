# R16: The default latency limits passed slow builds

- **Found by:** A model that restored the first release's tests of the analysis (E4).
- **Symptom:** A build that took 1.8 times as long passed, and so did one that delayed a third of its calls by 150 ms. The first release's limits fail both.
- **Cause:** After healthy batches were rolled back on uneven virtual machines, the default ratio rose from 1.25 to 2, and the limit above the median tripled for every ratio.
- **Fix:** The default is 1.25 again, at every quantile. A ratio of 2 or more selects the wider tail, and the lab sets that. A slowdown still has to outlast a pause of 10 s before it fails, and blocks the step until then.
- **Test:** `TestRegressionsFail`.
- **Cost:** Sites whose hosts differ in speed must set `analysis.max_latency_ratio: 2`, or healthy batches are rolled back.
