# The control plane at 1,000 proxies

## Problem

The control plane had run with four proxies and six resources. `bench/control` gives it 1,000 proxies, 1,800 services, 320 resources and
120 agents. On an idle 32-core host, three alternating runs of each build:

| | Before | After, median run |
|---|---|---|
| Leader in steady state | 1.75 cores | 0.44 |
| Leader during an analysis | 2.11 | 0.73 |
| `apply` | 775 ms | 241 |
| Weight change to all proxies, median | 504 ms | 122 |
| The same during a cutover of 20 resources | 1,093 ms | 155 |
| The three store calls that a handoff makes while writes are held, median | 417 ms | 13 |
| Leader killed, to a completed rollback | 1,544 ms | 738 |

The last four rows have one run of the old build. In another, 312 proxies counted as unreachable during a cutover, and the third timed out.
The store calls were the worst finding: the number of proxies went straight into the write stall.

## Bottlenecks

The first five were fixed together, so their shares come from profiles. The figures below are from a host that was shared with other work.

| Cause | Evidence | Change |
|---|---|---|
| Each report held the histograms of every batch, and every node decoded every report | JSON decoding was 54% of an idle leader | The reply to a report names the batches that need histograms |
| Every route change made every proxy save its snapshot and send a full report | Own reports were 28% of the leader in a cutover, 17% when idle | Only a new routing version causes a report. Route changes are combined over 0.2 ms for each proxy. |
| Each stream built and compared its own snapshot at every store revision | By reading | One feed computes each delta once |
| The reports were summed at every step, acknowledgement and poll | 9% of the leader in a cutover | Totals are reused for 1 ms for each proxy. Acknowledgements are never cached, and only the last one wakes the leader. |
| Each step rewrote the plan, 500 events and 64 results | Up to 1.4 MB a write | One transaction writes a root key and the parts that changed |
| Each enrolment sent the whole trust store to every node | By reading: cubic in the number of nodes | Polls return the changes since a cursor, and only revocations and CA changes end them early. 1,126 nodes enrol in 37 s, in series on one node's disk. |
| Unchanged instance counts were decoded and merged all the time | 18,000 services: 0.77 cores with 40 proxies | They are sent when they change: 0.22 cores with 200 proxies |
| Instances were stored 25 to a transaction, each of which copies the catalog | 18,000 services: 45 s to start | 1,000 to a transaction: 20 s, with five times the proxies |
| All streams encoded a new plan at once | 18,000 services: 1,525 MiB | Eight at a time: 633 MiB |
| A proxy rebuilt its host index for each instance change | 18,000 services: a step timed out behind the backlog | The index is updated in place |

A reconnecting proxy sends hashes of its plan and of 64 shards of the instances, and receives what differs. Store revisions would have been
simpler, but they repeat after a restore and do not survive in the proxy's files.

## Not done

- **Heartbeats without content, and full reports every 2 s.** It would halve the remaining cost, but delay the analysis and the residual-traffic count.
- **A binary encoding.** JSON is still a third of an idle leader. The target is met without it.
- **Health probes** do not grow as proxies times instances: three proxies survey each service, and the others probe only an instance that they call.

## Mistakes

- Saving a proxy's instances at most every 5 s made a restarted proxy of a small estate use old instances, which an end-to-end test caught. The limit is now in bytes.
- A report that omitted its counts replaced a queued one that had new counts. Its unit test caught that.
- The new store layout would have stopped the two older nodes during a rolling upgrade. It now waits until all nodes of the site show that they read it.

## A hundred simultaneous `status` calls

Each call polled every agent. Equal requests now share a result that began after each of them, and a run waits at most 200 ms for the previous one, so that an unreachable agent does not double the time.

| Three alternating runs on 32 cores, one client process | Before | After |
|---|---|---|
| The last of 100 calls | 3.1 and 4.5 s; the third run's figure was cut off | 0.25 to 0.40 s, in nine rounds |
| Running agents reported as unreachable | Yes; the link emulator ran out of file descriptors | No |

The figures before are therefore partly the emulator's.
