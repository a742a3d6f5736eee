# R36: the default analysis rolls back a healthy build on uneven hosts (open)

- **Found by** a model's simulation; see [the step analysis](../step-analysis.md).
- **Symptom.** If half of the hosts are twice as slow, most healthy batches fail under the default `max_latency_ratio`. The watch has also rolled batches back on hosts that were over 75% busy.
- **Cause.** A service on a slower host is slower for its clients. The proxies see only calls, so they cannot tell that from a slower build.
- **Not fixed.** A default of 2 was [R16](R16-default-latency-limits-too-wide.md): it passes builds that are nearly twice as slow. A needless rollback is the safer error.
- **Test.** `TestKnownBugDefaultLatencyRatioFailsAHealthyBuildOnUnevenHosts`.
