# C19, C20, C24: tests and the demo fail on a starved host (narrowed)

- **Found by:** Earlier runs of CI, and [runs with random pauses](../races-in-package-tests.md).
- **Method:** Each package test ran under the race detector with `-parallel 5`, on two cores. Two busy loops shared those cores, and for the tests of the control nodes and of the load, a lab did.

| Test | Result | Cause | Change |
|---|---|---|---|
| `TestALargePipelineOfAWaitingClientRuns`, `TestALargeAbandonedPipelineDoesNotStart` | Passed. Five of the former's six cases took 12 to 15 s of their 30 s. | All cases share the event loop's thread ([C30](C30-heartbeat-behind-a-pipeline-under-the-race-detector.md)) | They run one at a time under the detector, and then took 4 to 10 s |
| `TestHeldRequestTimesOutAtTheGate`, `TestPostgresFencing` | 3 of 3 passed; the former in 4.87 to 4.90 s with its set-up | The one failure, of 5.3 s, preceded their move ahead of the parallel tests. Its cause stays inferred. | None |
| `TestPostgresProtocolFeatures` | 3 of 3 passed | Its large request moves 85 MiB four times, in about 30 s. The collector's pauses were under 5 ms, so they do not explain its earlier failure. | None |
| `TestStateFromCodeThatNoCatalogRead…`, `TestInstanceThatOnlyTheOtherSiteKnows…`, `TestAnOpenStreamAtTheSourceSite…` | 3 to 5 runs each passed | Not reproduced | None |
| `TestProxiesFallBackOn…` | 1 of 5 failed, after 216 s | Its two cases ran 80 proxies in one process. Once their probes take over 1 s, each timeout costs a TLS handshake, and the process does not recover. | The cases run one at a time, which halves that load. With a lab on the same two cores, both versions still collapsed in 4 of 4 runs. |
| `TestCutoverSurvivesTheRestart…` | 3 of 3 passed | Not reproduced | None |
| `TestNodesRejoinAndRecoverAfterASnapshot` | 2 of 2 failed | **The product:** [H194](H194-slow-disk-check-blocks-the-store.md) | Fixed |
| `TestLoadOnRealStores` | Failed | It sends 100 requests a second, open loop, to 23 services in its own process. They fell behind until the requests timed out. | None. A lower rate would change its workload. |
| `test/upgrade`, without the detector | 1 of 4 rolling upgrades failed | **The product:** [D110](D110-drain-closes-a-pool-in-use.md) | Fixed; see [upgrades](../upgrades.md) |

`TestConnectionsSurviveARollingRestart…` and `TestPipelinedSessions…` were not run again. The detector still needs the low parallelism of `scripts/test-race`.

**C24.** From a fresh clone of 595646d3, `make demo` passed on five cores. So did the demo of `make package`, with the clone deleted and an empty environment.
At 242bc120 the demo passed its one run on three cores, where a rollback had once closed three checkouts. The host had little steal time, so [C33](C33-labs-fail-on-a-host-with-steal-time.md) is not refuted.
