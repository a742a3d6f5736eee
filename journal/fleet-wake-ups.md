# Wake-ups in a fleet under load

**Problem.** At a tenth of the full size and 6,000 requests/s, proxies and agents took 17 to 22 cores for 10,000 requests/s, depending on the hosts. The target is 10.
[fleet-cost.md](fleet-cost.md) has the earlier work. All figures are from `bench/scale` on 29 virtual machines, with 8 cores for each data or service host, before anything moved.

## Where the time went

`perf` on one host of each kind, for 10 s, at 73a6c4c9:

| | Agent, source site | Proxy, source site | Agent, target site | Proxy, target site |
|---|---|---|---|---|
| Hosts; cores of this process | 6; 1.01 | 4; 0.92 | 6; 0.23 | 4; 0.22 |
| Context switches a second | 17,100 | 7,000 | 3,600 | 2,300 |
| `sendto`, `recvfrom` and `epoll_pwait` | 36% | 39% | 13% | 30% |
| Event loops | 66%, five sixths of it on dedicated threads and workers | 26% | 10% | 5% |
| HTTP | | 54% | | 68% |
| Replication on goroutines, mostly a standby's acknowledgements | 9% | | 13% | |
| Statuses and the state machine | 5% | | 20% | |
| Polling of servers and their files | 5% | | 29% | |
| Go's scheduler and its monitor | 7% | 11% | 14% | 12% |

**The limit.** A request makes proxies and agents send about 20 messages, as counted on one machine: two for each HTTP hop, four for each database call, and eight for a commit's WAL and its two acknowledgements.
The three system calls above are a third of the total, so **about 6 cores for 10,000 requests/s** would remain on these hosts if everything else were free.

## Each change's own gain

Runs on different hosts differ by more than any change. So one build held every variant, and all processes switched to the next every 5 s by the wall clock. The last 3 s of each period count.
Each row adds to the one before. There were six cycles, with 54,000 requests for each row and no failure.

| Variant | Cores in each cycle | For 10,000 requests/s | Write, ms: median; p99 | Checkout, ms: median; p99 |
|---|---|---|---|---|
| Before | 10.1, 10.0, 9.9, 9.8, 10.8, 10.4 | 16.9 | 27; 77 | 160; 594 |
| A loop's load is CPU time, and must last | 9.7, 9.2, 9.4, 9.7, 10.3, 9.4 | 16.0 | 27; 74 | 167; 657 |
| Acknowledgements stay on the loop | 8.8, 8.6, 8.4, 9.6, 8.9, 8.3 | 14.6 | 28; 72 | 125; 516 |
| A proxy adds processors later | 8.5, 8.4, 8.7, 9.5, 8.6, 8.0 | 14.4 | 27; 79 | 114; 419 |
| A busy process's loop never parks (**kept**) | 8.0, 7.8, 8.6, 8.9, 8.2, 8.0 | **13.8** | 26; 66 | 123; 588 |
| Two processors for an agent's goroutines | 8.4, 8.0, 7.9, 8.5, 8.1, 7.5 | 13.4 | 26; 65 | 125; 314 |
| One | 8.0, 7.8, 7.8, 8.4, 7.9, 7.7 | 13.2 | 27; 68 | 113; 419 |
| And always one for a proxy's (five cycles) | 7.8, 7.4, 7.8, 8.4, 7.7 | 13.0 | 28; 98 | 134; 695 |

**A loop's load.** It was wall time, which includes steal time and preemption by the servers that the loop has just woken. On one machine, a loop that used 34% of a core at 5,000 calls/s counted as 107% at the median,
with the weight of large rounds. By CPU time it counts as 53%, and with 16 and 64 clients in a closed loop as 103% and 141%. One sample over the threshold also used to detach it, and a quarter of a core kept its workers.
A saturated loop now gets its thread after 50 to 350 ms instead of 50.

**Acknowledgements.** Since [L38](bugs/L38-acknowledged-damage.md), each one woke a goroutine, which opened and read the segment. That cost about 160 µs for each commit and standby on these hosts. The loop now checks the same records in the bytes that it has forwarded.
Whatever those do not confirm goes the old way, and so does one acknowledgement a second, which finds a removed segment. A stream keeps up to 128 KiB for that.

**Processors.** The loops' CPU time counted against a proxy's other goroutines, and each pause of the host left a queue that doubled their processors. A parked loop's idle processor had the same effect as a further one.
A saturated proxy now gets its second processor 200 ms later. The gain of the third row alone is within the noise.

**An idle standby** was searched for a hung disk at every poll, which was 20% of an idle agent's profile on one machine. It is now searched every 2.5 s. Loaded databases never paid that.

## At full size

One run each at 60,000 requests/s, on different hosts and with other changes between them, took 19.3 cores for 10,000 requests/s at 73a6c4c9 and 15.1 at bd30425c.
In the second, a profiled agent of the source site used 0.63 cores and one thread for its loops, with 4,700 context switches a second. The loops were 58% of it, and a standby's acknowledgements on goroutines under 1%.
Answering its peers' probes of a slow host was 5%, mostly reading each server's cgroup limits three times for each probe. An agent of the target site used 0.23 cores.

## What lost

| Idea | Outcome |
|---|---|
| Fewer processors for an agent | 2% to 4%, in the table. The periodic work of all its replicas shares a tick, and commits of Redis and MySQL would queue behind it. Handoffs were not measured. |
| Always one processor for a proxy | 1%, and the p99 of a write rose from 68 to 98 ms |
| A time slice of 100 µs for every thread | 10.7 cores against 10.5, in an earlier run of the same kind |
| `GOGC=400` | 10.6 against 10.5, in that run |
| Comparing builds on four shared cores of one machine | One build varied by up to 28%. Busy cores also hide what a wake-up costs. |

## What stands in the way

- **Messages.** 6 of the remaining 13.8 cores are their system calls. Only fewer hops or waiting for a batch would lower that, and a checkout would pay such a wait 120 times.
- **The fixed cost of a replica.** The target site's agents take 1.2 cores for 105 replicas that serve no client, a quarter of it for their WAL. If the source site's pay the same, the rest is 3 of the 13.8. No part has over an eighth of it.
  Statuses follow the lease timing. The checks of settings, access rules and tablespaces, twice a second, are a fifth of it; longer intervals would delay what they protect.
- **Not built:** batching a cache's stream within its site, dropping the second standby's acknowledgement, and caching the cgroup limits. The profiles put each at 2% of the total or less.
