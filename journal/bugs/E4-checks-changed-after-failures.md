# E4: Checks that were changed after failures

A model found these by reading. Another, which had written none of them, settled them.

| Check | Outcome |
|---|---|
| `no_barrier` | In the short set again. It repeats its pause until a write was acknowledged, so it does not depend on timing. |
| Exit check | A panic of a node, or an exit of a server that no fault explains, fails a scenario. `serve/unexplained_crash_is_reported` tests that. |
| Socket faults | A missing permission fails in CI. |
| Latency ratio and tail | Restored; see R16. |
| `TestRegressionsFail` | A slow build must block from 50 and 500 calls on, the first limits. It must fail by 100 and 1,500, since a slowdown has to outlast a pause of 10 s. |
| Bad build, healthy batch | 150 ms and 20 calls again, with the default ratio. |
| Seeding budget | The copy finishes at 20 Mbit/s again. It still starts at 0.1, which only lengthens the time in which its report is checked. One run found D47. |
| Alerts | The stuck release is a fault of `SiteshiftResourceNotWritable` again; see D42. The annotation is checked again, and 29 s of lag in `internal/rollout/diagnosis`, which now holds the limit. |
| Runbook | A dry run now prints its own measurement in place of other resources' handoffs. `TestProjectionAppliesCommandsInOrderAndUsesMeasuredHolds` checks their number, and the runbook's test that of a resource's own. |
| Scale load | Not restored, since it needs many machines. `docs/design/scale.md` lists the harder load as not shown. |
| Soak | Unchanged, and not run. A site's sum has the tolerance that one process had, so it shows any steady leak that the process would. The two store samples are further apart than the two medians were. Growing pools remain untested, and no run has passed yet. |
| Demo probes, clock skew, the soak's WAL retention | No limit on a promise changed. |

Not judged: the archive fixture.
