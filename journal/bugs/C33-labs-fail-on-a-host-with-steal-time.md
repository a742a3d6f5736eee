# C33: labs failed on a host with 40 to 50% steal time (narrowed)

- **Found by:** Two runs of CI, which left the logs and histories of 21 failed labs.
- **Symptom:** Both installed demos, both upgrade tests, the dashboard's clicks, the walk-through and the mutant `no_barrier` failed. The first run also lost at least three further labs with the sample shop, and three minimal ones, which were not analyzed.
- **Causes:**

| Test | Failed step | Cause |
|---|---|---|
| The demos, the dashboard | Checkouts timed out, in the demos before any move | Starvation. A checkout makes about 40 sequential round trips, and took a median of 4 to 14 s. In one lab it fell to 90 ms later in the same run. |
| Stored data | Handoffs and a rollback were aborted | Starvation |
| Rolling upgrade | An agent's restart took over 3 s, so its primaries failed over | Starvation, and probably [T65](T65-log-scan-before-the-lease-of-a-restarted-agent.md) |
| Walk-through | `onboard` exited with 5; in the other run, a rollback closed a session of `pgbench` | [R54](R54-onboard-gives-up-after-one-switchover.md); it also was the one lab on the disk, at 3 to 5 transactions a second |
| `no_barrier` | No write was acknowledged during the pause | [C34](C34-pause-outlasts-the-lease.md) |

- **Fix:** Those three bugs. The walk-through uses the labs' tmpfs. A lab [wakes its threads less often](../ci-time.md#what-a-lab-costs), and fewer labs run at once.
- **Test:** `TestTimerSlackAppliesToOneChildOnly`. On five cores with 32 to 43% steal time, the dashboard's test and the rolling upgrade then passed once each.
- **Left:** In the first seconds of a load the shop's pools open over 100 backends. With about three effective cores, the backlog can then outlast the clients' timeout.
  In three such labs, the overload limiter of one proxy went on to shed most of its checkouts for 20 s or more, while the service answered those from the other site. That was not examined.
