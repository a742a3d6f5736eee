# The CPU cost of a fleet

Proxies and agents took 20 to 27 cores for 10,000 requests/s, against a goal of 5. All figures below are from `bench/scale` at a tenth of the size, 6,000 requests/s,
on virtual machines with 8 cores that share their processors and tunnel their traffic.

## Roofline

`perf` on one host of each kind, with four of each at a site, before the move:

| Share of the process | Proxy, source site | Proxy, ingress only | Agent, owner | Agent, follower |
|---|---|---|---|---|
| Cores | 1.21 | 0.56 | 1.13 | 0.68 |
| `sendto`, `recvfrom` and `epoll_pwait` | 27% | 16% | 34% | 34% |
| Go scheduler, with its part of `epoll_pwait` | 22% | 22% | 21% | 39% |
| Instance survey | 5% | 17% | | |
| Status datagrams and the state machine | | | 5% | 9% |
| Heartbeats | 0.7% | 0.2% | 0.3% | |

The three system calls alone are 6.9 cores for 10,000 requests/s. On these machines the goal needs fewer messages, not cheaper ones.

The figure also depends on the rate of each process, since a busier one sleeps less. Similar builds took 27 cores with 5 data hosts and 4 service hosts a site, 22 with 4 and 4, and 16 with
3 and 3. Only runs on the same hosts compare.

## Result

Three alternating runs on 3 and 3 hosts, 20 s each, with nothing moved:

| Cores for 10,000 requests/s | Proxies | Agents | Mean latency, ms |
|---|---|---|---|
| d60c6e8 | 8.8, 8.7, 7.5 | 7.9, 7.8, 8.2 | 35, 26, 21 |
| Fewer probes; WAL on the event loop and in batches across the link; all other changes since | 9.4, 7.8, 8.2 | 6.8, 6.6, 6.6 | 32, 22, 23 |
| The same, with `GOMAXPROCS=2` for the proxies, which also leaves one event loop | 7.1, 5.9, 6.3 | 6.4, 6.4, 6.6 | 29, 21, 22 |
| Processors by load; one later run on these hosts | 7.5 | 6.7 | |

## Changes

| Change | Its own gain |
|---|---|
| A session that had reconnected without a request never got an answer, so it asked six agents for the route each second, with a TLS handshake each. It now asks only while its gate is silent, and queries share a connection. | They were 54% of a proxy that took a whole core with no load. The rise of both roles during a move fell from 53% to 13% in the next run, on other hosts. Later builds had 20% and 31%. |
| The survey probes healthy instances of batches at rest every 10 s, and counts an answered call as a probe | From 5% and 17% of a proxy to under 0.5% and 2%. The table above shows no gain beyond its noise. |
| Idle connections are swept once a second, and probes and heartbeats share ticks | With the survey, an idle proxy of `bench/idle` went from 6.7, 6.2 and 7.6 millicores to 3.9, 3.7 and 4.4 |
| A proxy uses two processors until its load needs more | About 12% in the table above. In `bench/http` at 2,000 requests/s on 8 cores of a busy host, 22% and 7% more requests per CPU-second in two series. The median latency doubled in the first, of 3 runs, and was equal in the second, of 9. |
| Instances are chosen by recent latency as well as open calls | Of 100 sequential calls, an instance that takes 500 ms got 4, 1 and 1 instead of 52, 46 and 54 |

## What failed, or was not built

- **Processors by CPU time and timer delay alone.** On a contended host a saturated proxy never reached 85% of its two processors, and timers ran on time, so
  throughput fell from 34,000 to 14,000 requests/s. The number of runnable goroutines shows that backlog: 23,600 without the limit and 27,500 with it.
- **Two processors for an agent** saved about 10% of a follower in one run, and would slow its handoffs.
- **One connection, heartbeat and datagram for each pair of hosts.** Heartbeats are under 1% under load. Sending and receiving datagrams is 5% of an owner's agent and 11% of a follower's, and most of that is
  encoding, which sharing would not save. At full size, the source site's 2,411 connections to gates join 1,170 pairs of hosts, and its 2,064 flows of statuses 730 pairs, while two statuses exceed a packet.
  The estimated gain is 2% to 3%, for two new formats and a connection whose loss would close the sessions of several databases.
- **A peak latency estimate** would let one slow report move all of a busy instance's calls to the others. Each call counts by the time since the previous one instead.
- **HTTP.** In seven runs on one core of an idle virtual machine, the proxy served 27,500 requests per CPU-second, 26,000 before these changes, and `httputil.ReverseProxy` 10,700.
  On a busy host the ratio was 1.9, so it depends on the machine. Two `sendto` calls are 45% of a request, and the rest is flat. Resident memory stays at 57 MB idle and 80 MB under load.

## Fewer threads

A profile of 8 databases at 1,000 requests/s on one machine with 8 cores was flat, apart from system calls and the scheduler. Each process spread a few thousand messages
a second over four event loops, so nearly every message woke a thread. To cancel the host's noise, all processes switched between the variants every 3 s.
These are millicores at 900 requests/s, in three cycles:

| Variant | Source proxy | Target proxy | Source agents | Target agents |
|---|---|---|---|---|
| A thread for each loop | 652, 672, 655 | 159, 160, 162 | 759, 769, 768 | 362, 387, 366 |
| One thread for all loops (kept for agents) | 632, 603, 641 | 169, 158, 159 | 702, 695, 672 | 343, 316, 315 |
| And one processor for the other goroutines (kept for proxies) | 494, 535, 531 | 128, 131, 131 | 675, 688, 650 | 316, 296, 258 |
| One processor for everything, with the loops in Go's poller | 463, 474, 465 | 129, 122, 125 | 695, 669, 632 | 305, 285, 311 |

A loop gets a thread of its own while the shared one is too busy, and a proxy more processors under load or while it saves a snapshot.

- **The last variant lost.** Together with epoll instances nested in one, which needs no socket to move, it made a checkout take 26 to 28 ms against 22 to 26. With the sockets
  in the thread's own instance and a processor for that thread, both builds took 19 to 22 ms.
- **WAL batches of 200 ms**, instead of 50, took the target site's agents from about 320 to about 220 millicores, in separate runs.
- **An idle proxy** went from 6.1, 6.1 and 5.9 millicores to 3.9, 3.5 and 3.4 (d60c6e8: 12.7, 12.1 and 11.1), by the single processor and by stopping the command line's progress timer, which woke
  every node four times a second. Over a third of the rest is its two reports a second. Fewer would use up the margin in which it can change to another control node without counting as silent.

With all of these and [polling](database-path.md#polling-during-a-chain-of-calls), proxies and agents took 1,413, 1,461 and 1,564 millicores, in turn with 1,976, 1,979 and 1,926 at d60c6e8.
That build got the same inventory without the keys `trial_percent` and `batch_count`.

## Overload

The same estate answered all of 1,500 requests/s, and about 1,650 a second when it was offered 3,000 or 6,000 for 12 s. No primary failed over, and the checker found no violation.
Requests then waited for up to 15 s, and the proxy grew from 66 to 619 MiB, until it had used its 20,000 descriptors. It ejected healthy instances 273 times because its own dials failed,
which it no longer does. It has no limit on open calls below that on connections, since it cannot tell a queue from slow calls.

## A profile of every process

One machine with 4 cores ran 46 services and 4 databases at 600 requests/s, so each database had about the scale benchmark's rate. Proxies took 316 millicores, the owning site's agents 349 and the others 141, which is 13.4 cores for 10,000 requests/s.

| Share of the process | Source proxy | Agent, owning site | Agent, other site |
|---|---|---|---|
| The kernel | 35% | 40% | 35% |
| HTTP calls | 56% | | |
| Event loops: database sessions and WAL | 26% | 32% | 5% |
| Go's scheduler and its monitor | 9% | 14% | 18% |
| A standby's check of received WAL | | 8% | 2% |
| Redis replication | | 6% | 4% |
| The state machine and its datagrams | | 6% | 15% |

The kernel alone is about 5 cores for 10,000 requests/s, and the whole of HTTP in user space under 3. No single cost is worth a tenth of the total, so the goal of 5 needs fewer hops and messages.
