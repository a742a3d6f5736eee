# C5: a backlog at 5,000 writes/s did not drain (open as a case of T3)

- **Found by:** One benchmark run.
- **Symptom:** The backlog remained after 150 s. The first release took 3.1 s in one run.
- **Measured since,** with `bench/stall -shape peak` on one machine with 32 cores:

| Commit | Runs | Handoffs | Stalls | Time for which the virtual CPUs waited for the host's, in each run |
|---|---|---|---|---|
| 73407e2 | 3 | 9 | 9.6 s in the first handoff; the others 0.5 to 2.6 s | Not measured |
| 73407e2, in turn with the next row | 3 | 12 | 0.5 to 2.7 s | 30, 17 and 2 s |
| 6bbfd8f | 2 | 8 | 0.5 to 1.2 s | 81 and 5 s |
| 6bbfd8f | 1 | 3 | 0.8, **29** and 1.1 s | **436 s** |

- **Cause:** The 29 s were a backlog of 27 s that existed before the command began, in the only run that the hypervisor starved. So a slow host alone produces the symptom. The causes of
  the first observation and of the 9.6 s are not established, since neither run kept its logs or measured the host.
- **Test:** That of T3, `TestKnownBugABacklogGrowsAtASlowTargetAfterTheCutover`.
