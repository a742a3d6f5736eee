# Measurements that left the manual

**Problem.** The manual had 74,000 words, and mixed figures of four builds, so a reader could not tell which described the product. It now keeps only those of the present design.
The others are here as they stood at 25e4c2e, with the present ones that they were compared with. "Current" and "this version" mean the build of each measurement, and "the first release" is d60c6e8.

**What was not done.** These figures were not measured again. The comparisons of plans stayed in the manual, since they are deterministic and the search has not changed; the exhaustive comparison was repeated at e615aab, and gave the same table.
The planner's time for a million spans was measured again there, since the import of traces has changed: 22.2, 20.0 and 16.8 s on two cores, at a load average of over 60 on 32.

Unless a section says otherwise, the host was an idle 32-core AMD EPYC virtual machine, with PostgreSQL 15.18, fsync on, 16 MB WAL segments, mutual TLS, and an emulated link of 9 ms and 1 Gbit/s.

## Against the first release

`make bench` ran at 0b897ab and at the first release in turn, three times each, with 16 handoffs a run. Each version runs its own benchmark, and the newer one
has 2.5 times the checkouts a second. Other sections predate the current election and session code, unless they say otherwise.

| Range over the runs, ms | 0b897ab | First release |
|---|---|---|
| Write stall, median | 80 to 97 | 69 to 81 |
| Write stall, worst | 95 to 138 | 80 to 110 |
| Rollback of routing | 18 to 30 | 17 to 30 |
| Rollback of ownership | 253 to 473 | 434 to 1,068 |
| Added checkout p99, worst state | 22 (95% interval -8 to 37) in one run. The others had 48 and 94, while the hypervisor withheld up to 14% of the processor time. | 12 to 216 |

## Write stall

These figures are from an earlier build on separate virtual machines, with 2 ms RTT within a site. The benchmark describes each shape.
Each row is one run, and two runs of one shape can differ by a third. **P4 held in each of these handoffs, but every target for the worst stall is missed.**

| Shape | Cores a host | Handoffs | Median, ms | Worst, ms | Target, ms | Rollback of ownership (target: 3 s) | First release: stall; rollback |
|---|---|---|---|---|---|---|---|
| `default`, 2 s window | 8 | 11 | 131 | 206 | No slower | | 358 to 1,337 ms, median 526 |
| `small`, 2 s window | 8 | 30 | 142 | **210** | 150 | Up to 1.0 s | Median 127 ms, worst 637; 1.4 s † |
| `batch`, 3 s window | 8 | 9 | 313 | **405** | 250 | **3.1 to 3.9 s** | |
| `sessions` | 8 | 7 | 652 | **1,661** | 250 | 0.5 to 0.7 s | 558 to 1,131 ms; 10 s |
| `sessions -rate 3500` | 8 | 6 | 1,015 | 1,194 | | | |
| `tenants` | 8 | 4 | 555 | **755** | 250 | 0.6 to 2.9 s | 3.8 s; 18 s † |
| `large`, disks of 125 MiB/s | 4 | 8 | 404 | **519** | 250 | **2.9 to 4.0 s** ‡ | 1.0 to 14 s; 29 s † |
| `dry-run`, the same disks † | 4 | 4 | 43 | 66 | As with no command: 118 | | 10.8 s |
| `uncached`, the same disks, 2 to 5 GB of free memory | 4 | 4 | 449 | 1,161 | | **3.1 and 5.0 s** ‡ | |
| `short-connections`, the same disks | 4 | 5 | 1,238 | 3,962 | | **2.6 and 4.0 s** | |
| `small` with 200 such connections, 3 s window | 4 | 4 | 1,220 | 3,389 | | **2.5 and 3.3 s** | 1.0 to 1.6 s; 3.6 s |
| `files` | 4 | 3 | 581 | 585 | | 1.9 s | |
| `hot-rows`, 5 s window | 4 | 5 | 191 | 232 | | 0.4 s | Median 146 ms, worst 211; 2.0 s † |

† On other hosts of the same kind. ‡ Including 2 to 3 s for preparing the sessions, which this run did not keep prepared.

No window had a client error, and no run a failover.

- **The backlog is most of a long stall.** The gate holds writes for 0.1 to 0.3 s. Up to PostgreSQL 17, a promotion then discards the caches of every server process, which costs
  each active session about 2 ms of CPU time. More cores or a smaller pool shorten the stall.
- **`peak`** has no figure on these hosts. They do not sustain 5,000 writes/s even without a handoff, and the cutover was declined.
- **A primary that is killed** at 2,500 writes/s on 4 cores ends its 200 sessions. In one run each, writes waited for 2.9 s, and for 1.8 s with the first release.
  `crash -accounts 2000000` on one 32-core machine took 1.6 s, against 1.1 and 1.3 s. No acknowledged write was lost.
- **20 databases with all 120 servers on one 8-core machine**, at 500 writes/s, stalled for 0.6 to 1.1 s in 6 handoffs. Their rollbacks took 10 to 13 s.

With both sites on one 32-core machine, the current code and cc449ca ran in turn, once each, with a window of 1.5 s:

| Stall, ms | Current | cc449ca |
|---|---|---|
| `make bench` with states of 1 s: median; worst | 85; 101 | 84; 108 |
| `tenants` | 165 to 255 | 227 to 272 |
| `batch`, with 4 holds at a time, as in a rollback | 214 to 409 | 233 to 350 |
| Its rollback of ownership | 2.0 and 3.2 s | 6.4 and 7.6 s |
| 200 connections that live for 5 s, at 1,000 writes/s | 139 to 195 | |
| 1,000 sessions on PostgreSQL 18 | 155 to 419 | |
| `peak`, in 21 handoffs | | **9.6 s** once; otherwise 0.5 to 2.7 s |

On one 32-core machine, the `default` shape ran alternately with the peer, with 6 handoffs a run and a window of 1.5 s:

| Median of each run, ms | This version | First release | Patroni with PgBouncer |
|---|---|---|---|
| Two rounds | 80, 86 | 69, 78 | 131, 130 |
| Three more, with 7 handoffs and a window of 1 s | 81, 88, 87 | 81, 79, 80 | |

**That is 0.64 of the peer's stall, against a goal of half, and about 7 ms more than the first release.** In one further round the hypervisor starved the
machine, mostly during this version's turn, whose writes then queued for up to 5.9 s.

**Roofline.** Four link crossings, the stores, the flushes, the promotion and a standby's change of timeline take about 63 ms.

## Write stall with change consumers and readers

`go test ./test/attached -run '^$' -bench WriteStall -benchtime 1x` compares the write stall of 500 open-loop writes a second with and without two change consumers,
pg-boss, PgBouncer, a reader, dumps and 2 s transactions. In three alternating rounds of four handoffs, the median was 120 ms with them and 108 ms without, and
the worst 200 and 242 ms. That was a lab on a busy, shared host with 32 cores, PostgreSQL 15, fsync on and a nearly empty database.

## Write stall during a copy

The longest latency of a write across a handoff, at 250 writes/s, open loop, while another database is copied in the same
direction:

```sh
go run ./bench/seeding -gigabytes 3 -bandwidth 200Mbit -budget 180Mbit -rounds 2 stall
```

| Link | Load before the handoff | Median stall | Worst stall | Handoffs |
|---|---|---|---|---|
| Idle | under 1 Mbit/s | 172 ms | 189 ms | 12 |
| A copy, pacing on | 174 to 182 Mbit/s | 181 ms (1.05x) | 268 ms | 6 |
| A copy, `disable_pacing` | 201 Mbit/s | 319 ms (1.85x) | 336 ms | 6 |

The lab had 34 processes, PostgreSQL 15 with fsync on and 16 MB segments, and an emulated link of 9 ms RTT with a 50 ms
queue. It ran on 16 cores of a shared host. seeding.md has the latency of requests during a copy.

## Checkout latency

`make bench`, with trial calls: 200 checkouts a second and about 5,200 in each of 12 states, open loop with Zipf keys, at 9 ms RTT.
Each run had 98 processes on a 32-core virtual machine, PostgreSQL 15.18 with fsync on and 16 MB WAL segments, and about 185 MiB of data. None had a client error or a violation.
The control moved nothing, on a build with a slower data path.

| Checkout latency, ms | Run 1 | Run 2 | Control | Goal |
|---|---|---|---|---|
| Median; p99 with nothing moved | 36; 60 | 34; 60 | 52; 81 | |
| Added median, worst state | 9 | 13 | 3 | |
| Added p99, worst state (95% interval) | **28** (15 to 121) | **20** (13 to 24) | 8 (-5 to 43) | 18 |
| Added p99, second worst state | **20** (16 to 25) | **19** (14 to 24) | 6 (-2 to 10) | 18 |
| Slowest checkout beyond the write stall and the p99: cutovers; rollbacks | **57, 51**; -4, 6 | **68, 287**; 13, **82** | | 27 |
| Checkouts that finished across the link | 0 | 0 | | 0 |
| Rollback, until the start of the last checkout at the target | 158, 173 | 164, 225 | | 500 |

**The goal for the p99 is missed by 2 to 10 ms,** although each interval includes it. In six states a checkout calls a service of another batch at the other site,
which adds one RTT to the median and 13 to 19 ms to the p99. The two worst states are those that also have the checkout's trial calls.

**The goal for the slowest checkout is missed.** The first held call waits for the open ones, which takes as long as a checkout, before the stall begins.

One run of the first release's own benchmark, with 800 checkouts a state at 80 a second and no trial calls, had a p99 of 100 ms with nothing moved and added 122 ms.

`go run ./bench/routing --affinity off` shows what affinity prevents: on an older build, 399 to 568 ms added to the p99 at 5% and 20%.
With `--shares`, of 10,000 sessions, 4.42% were served at the target at weight 5 and 19.44% at weight 20. None changed site within a state, in 3,133 reads,
or left the target between the two.

## Standing cost

The standing cost is what siteshift adds with nothing moved. `make bench` compares the sample estate's
checkout, which makes 30 sequential calls to one database and calls several services, with the same services on direct connections.

In three runs, it added **10.5, 14.9 and 22.8 ms to the median, and 26, 28 and 168 ms to the p99**, against goals of 3 and 8 ms. The hypervisor withheld 1, 17 and 41 core-seconds in them.
Directly, the median is 22 to 27 ms. In turn with these, cc449ca added 14 to 16 ms to the median, on an equally contended host, and 10.3 ms in two quiet runs.
Both estates and both sites share the machine. `go run ./bench -standing-cost` measures only this.

| Added median; p99, in ms | An earlier build | In turn with |
|---|---|---|
| Three runs | 10.0-10.8; 18-31 | `--busy-poll=false`: 26-28; 43-45 |
| One run | 10; 34 | The first release: 32; 64 |
| One run on a slightly contended host | 14; 58 | The first release: 45; 82 |
| Four runs on a host too contended for this rate, medians | 54, 262, **6,934**, and one unfinished | The first release: 458, 292, 715 and 5,487 |

For a generated estate with 8 databases and 900 requests/s, on one machine with 8 cores, proxies and agents take 1.4 to 1.6 cores, against 1.9 to 2.0 in
the first release, in three alternating runs. scale.md has the figures from separate machines, which miss the goal of 5 cores for 10,000 requests/s.

## PostgreSQL and Redis calls

```sh
make bench-database DATABASE_FLAGS='-rounds 3 -cases pgbench'
```

The benchmark sends the same calls within one site on each path in turn, and checks every answer. `-cases` and `-paths` select among them.
`-siteshift OLD,NEW` compares builds, and `-url NAME=URL` measures a server that runs already.

| Path | Between the client and the primary |
|---|---|
| Direct | Nothing: the server's own address |
| PgBouncer | One PgBouncer 1.18 in session mode, with TLS 1.3 to the server |
| PgBouncers | One for every two cores, on one port |
| siteshift | The proxy and the gate, with mutual TLS 1.3 between the two |
| Embedded | The same, with the proxy in the agent's process |
| Stock | Nothing, and six other servers that replicate without agents or the link |

### Highest rate

These are three alternating rounds with 64 clients in a closed loop. pgbench uses `-M prepared` at scale 30, and the Redis is a cache. Its rows precede a change that starts workers sooner.

| Thousands a second | Direct | PgBouncer | 16 PgBouncers | cc449ca | siteshift | Embedded |
|---|---|---|---|---|---|---|
| pgbench reads | 205-214 | 15-18 | 91-94 | 16-17 | 68-72 | 99-103 |
| pgbench TPC-B | 4.2-6.4 | 1.7-2.3 | 4.2-5.2 | 1.9-2.2 | 3.1-3.8 | 4.2-4.6 |
| Redis `GET` | 83-91 | | | 42-44 | 65-72 | 73-77 |
| Redis `INCR` | 72-78 | | | 43-44 | 59-64 | 67-70 |
| **CPU time of a pgbench read, µs** | | 49-57 | 75-76 | 62-66 | 173-184 | 83-87 |

**The goals of 60% of the direct reads and 85% of TPC-B are missed**, with 33% to 34% and 49% to 82%, or embedded 47% to 48% and 71% to 99%. Two relays that only copy bytes
reach about 45% of the reads, since each wakes idle virtual CPUs. The threads poll, so a saturated resource takes 10 to 13 cores of 32.

A checkout of 30 queries and a commit, 40 a second, takes 11.3 to 12.0 ms at the median. It takes 6.5 to 7.6 ms directly, 12.6 to 13.8 through PgBouncer, and 11.4 to 11.9 with cc449ca.
Its CPU time is 16 to 20 ms, against 14 to 16 with cc449ca.

### Latency and CPU time

These figures are from an earlier build, with one thread for a resource. A query is a prepared lookup of one Zipf-distributed key, a commit is one `INSERT`, and a checkout is 30 queries and a commit. Hot rows are
a transaction like pgbench's at scale 1, from 16 clients. Cases with a rate are open loop. CPU time covers the pooler, or the whole proxy and
the whole agent of the primary, which also relays its WAL. Ranges cover three alternating rounds. The host was contended in two rounds of
every case but the checkout, hot rows and `COPY`.

| | Direct | PgBouncer | First release | siteshift | Embedded |
|---|---|---|---|---|---|
| **Latency** | | | | | |
| Checkout, 40/s, median, ms | 7.4-7.9 | 13.1-13.9 | 17.3-19.5 | 11.3-11.8 | 9.2-10.7 |
| The same, p99 of about 160, ms | 11-12 | 18-20 | 27-42 | 17-19 | 14-19 |
| Query, 1 connection, median, µs | 143-276 | 350-729 | 382-568 | 246-503 | 214-314 |
| Commit, 2,500/s, median, ms (stock: 1.7-2.4) | 1.7-2.2 | 2.1-2.2 | 2.6-3.6 | 2.3-2.9 | 2.1-2.7 |
| The same, p99, ms | 3.2-4.6 | 3.5-4.5 | 4.6-17 | 4.2-6.0 | 3.8-6.1 |
| Result of 10 MB, median, ms | 12-16 | 28-39 | 21 | 20-23 | 14-17 |
| `COPY` of 10 MB, median, ms | 41-50 | 47-53 | 40-85 | 42-52 | 39-84 |
| Login and one query, median, ms | 7.1-8.9 | 2.8-3.8 | 12-15 | 11-14 | 11-13 |
| Redis `GET`, 1 connection, median, µs | 119-148 | | 312-505 | 202-337 | 172-223 |
| **CPU time of a call** | | | | | |
| Checkout, 40/s, ms (without polling: 6.8-7.4) | | 3.0-3.2 | 6.9-7.5 | 13.7-14.0 | 6.0-7.0 |
| Its wake-ups | | 41-42 | 116-120 | 17-18 | 13 |
| Commit, 2,500/s, µs | | 97-100 | 468-501 | 307-333 | 232-251 |
| **Calls a second** | | | | | |
| Hot rows | 523-550 | 418-444 | 293-352 | 472-488 | 498-521 |
| Commits, 1,000 connections, thousands (stock: 18-26) | 19-26 | 12-17 | 12-21 | 19-22 | 11-16 |

| Goal | siteshift | Embedded | |
|---|---|---|---|
| Added checkout latency: at most that of one PgBouncer, then half | 0.58-0.77 times that; p99 0.78-0.97 | 0.21-0.52; p99 0.24-0.99 | Met; half is missed |
| Hot rows: 95% of the direct rate | 88-90% | 91-96% | Missed, as by PgBouncer with 76-81% |
| 1,000 connections: 90% of the stock cluster's commits | 71%, 93% and 123% | 59-74% | Met in two rounds of three |
| Commit p99: at most 1.15 times a direct one's | 0.91-1.89 | 0.83-1.90 | Missed |

**Roofline.** Each process on the path gets two messages for each call, and waking an idle CPU of these virtual machines takes about 70 µs. Two
relays that only copy bytes therefore add twice as much to a checkout as one does. siteshift avoids those wake-ups by polling,
which needs a free core and a round trip under 1 ms. **Without it, a checkout's added latency is 1.5 to 1.7 times PgBouncer's**, and hot rows reach 62% to 69%.

### Overload

| Case, one run each | Result |
|---|---|
| 1,000 connections are offered 200,000 commits/s for 8 s | 22,000 a second, as in a closed loop, and no failover |
| A small generated estate on 8 cores, which answers all of 1,500 requests/s, is offered 3,000 and 6,000 | About 1,650 a second succeed and the others fail; no failover and no wrong answer |
| On 8 cores, a standby's agent is paused for 250 ms of every 300 | Queries and commits are no slower |

The second case predates overload control. At two and four times a service's capacity, goodput is now 98% to 100% in three runs of `bench/http -overloads 2,4 -duration 15s`,
and normal within 0.1 s. **Memory is not flat:** the proxy grows from 72 to about 140 MiB.

### On separate machines

The client with its proxy or PgBouncer, the primary and each standby had a virtual machine, the first two with 8 cores. The other site shared a
fifth, with no added delay. Their tunnels take over 2 ms for a round trip, and their speed varies more between rounds than between paths.
PgBouncer used no TLS. These figures precede polling, which does not start at such a round trip.

| Three rounds | Stock | Direct | PgBouncer | siteshift | Embedded |
|---|---|---|---|---|---|
| Checkout, 20/s, median, ms | 73-100 | 76-101 | 82-118 | 91-111 | 82-103 |
| The same, p99 of about 120, ms | 86-122 | 88-144 | 108-165 | 108-203 | 103-124 |
| Commit, 2,500/s, p99, ms | 9-15 | 9-24 | 11-17 | 11-18 | 12-18 |
| Hot rows, a second | 126-131 | 115-127 | 114-122 | 100-118 | 108-111 |
| Thousand commits a second, 1,000 connections | 16-21 | 16-19 | 12-18 | 12-17 | 9-13 |
| The same when offered 200,000 for 16 s, one round | 16 | 17 | 14 | 16 | 12 |

## HTTP calls

`make bench-http HTTP_FLAGS='-duration 1s'` confines each proxy to one core, on loopback, and checks every response. siteshift holds the routes of
1,800 services and 320 resources at weight 20, and steers and counts each call. HAProxy 2.6 selects one of 1,800 backends by `Host`.
`httputil.ReverseProxy` has pooled buffers and connections, and does no routing. The figures are medians of three alternating runs, or of seven
in the first row.

| Requests per CPU-second, on a busy host | siteshift | HAProxy |
|---|---|---|
| HTTP/1.1, 64 busy connections; with TLS | 26,100; 16,900 | 40,500; 21,000 |
| Unary gRPC; with TLS | 15,700; 14,600 | 28,600; 24,100 |

**The goal of exceeding HAProxy is missed.** The other tables of this section are from earlier builds and other hosts. Only the last row of the next one uses TLS.

| Requests per CPU-second | siteshift | HAProxy | ReverseProxy |
|---|---|---|---|
| HTTP/1.1, 64 busy connections | 22,600 (20,600 to 25,200) | 31,300 | 12,100 |
| HTTP/1.1, 2,000 requests/s, open loop | 8,300 | 11,300 | 5,600 |
| A new connection for each request | 10,800 | 16,000 | 8,900 |
| Responses of 1 MiB | 2,320 | 1,340 | 1,500 |
| Requests of 1 MiB | 2,040 | 1,370 | 1,390 |
| Unary gRPC, 64 calls on 4 connections | 19,600 | 26,900 | 7,900 |
| HTTP/1.1 through both sites' proxies, counting both | 12,400 | | |

| | siteshift | HAProxy | ReverseProxy | Goal |
|---|---|---|---|---|
| Added median latency, one connection | 188 µs | 160 µs | 242 µs | 1.25 times HAProxy's |
| p99 at 2,000 requests/s; 1.8 ms directly | 2.1 ms | 2.3 ms | 2.6 ms | |
| Anonymous memory, idle; under load | 23; 44 MB | 49; 50 MB | | 50 MB |
| Resident memory, with the executable's shared pages | **54; 76 MB** | 60; 61 MB | | 50 MB |

**HTTP/1.1 reaches 1.86 times ReverseProxy, against a goal of 2**, and 0.72 times HAProxy. A Go relay that only copies bytes between the same
sockets reaches 39,500 requests per CPU-second, so about 25 of a request's 44 µs go to the sockets and to waking their readers.

`-transport tls` uses mutual TLS 1.3 on both sides, and `-transport tcp` relays the same requests unparsed. These medians of three runs are from another, busy host.

| Requests per CPU-second | TLS: siteshift | HAProxy | TCP: siteshift | HAProxy |
|---|---|---|---|---|
| HTTP/1.1, 64 busy connections | 19,200 | 23,800 | 60,600 | 62,400 |
| 2,000 requests/s, open loop | 7,300 | 8,200 | 16,900 | 19,300 |
| A new connection for each request | 1,380 | 580 | **9,600** | 20,400 |
| Responses of 1 MiB | 590 | 500 | 3,160 | 1,860 |
| Unary gRPC | **12,000** | 22,700 | 43,600 | 47,600 |

## Database reads behind a cache

`make build && go run ./bench/cache` runs a cache-aside application on a lab: open loop, 3,000 requests a second over
100,000 keys with a Zipf distribution, through a proxy at each site, with every answer checked. One request in 40 changes
its row, which gives a hit rate of 97.5%. **Peak reads** is the most database reads in any 800 consecutive requests,
relative to before. **Cold** flushes the cache after the handoff, which is what an unreplicated cache would hold.

| Case | Peak reads | Peak reads a second | Stale answers | p99 latency |
|---|---|---|---|---|
| Shift, cold | 37.6x to 38.1x | 2,242 to 2,386 | 0 | 0.8 to 1.6 s |
| Rollback, cold | 38.1x to 39.5x | 2,317 to 2,391 | 0 | 1.1 to 2.4 s |
| Shift | 1.00x | 82 to 90 | 0 | 97 to 192 ms |
| Rollback | 1.00x | 81 to 93 | 0 | 93 to 147 ms |
| Primary killed, with the refill limit | 39.6x to 39.7x | 1,247 to 1,281 | 0 | 5.2 to 5.6 s |

Ranges cover three runs of about 4 s on 16 cores of a shared host, with Redis 7.0 and PostgreSQL 15. In the last case the
load asks for three times the limit, and the excess queues in the client's pool.

## Analysis and fallback

All runs used the lab, the default settings except `max_latency_ratio: 2`, Zipf keys and 9 ms between the sites.

**Bad builds** of the pinned checkout, 20 advances each, at 60 checkouts a second on an overloaded host. No store moved in any of the 100.

| Checkout at the target | Failed checkouts | Time to the rollback |
|---|---|---|
| Its process is dead | 0 | The advance is declined |
| Fails every call | 3 to 4 | 9 to 17 s |
| Answers 404 | 3 to 4 | 8 to 17 s |
| Fails 30% | 3 | 18 to 160 s, median 37 s |
| Takes 1 s longer | 0 | 98 to 105 s |

It also **broke after the cutover**, on the same host: once with ownership blocked, once after the watch, and once with no control node.
Across the link, a checkout takes 0.5 s or more there.

| Checkouts a second | Failed | First good checkout: started after | Ended after |
|---|---|---|---|
| 60 | 8 | 0.15 to 0.25 s | 0.61 to 1.11 s |
| 8, with the lab's settings | 3 to 4 | 0.39 to 0.99 s | 0.91 to 1.54 s |

In a model of 1,000 proxies (`go test -v ./internal/proxy/fallback`), the first call falls back after a median of 0.57 s at 8 calls a second, 0.34 s at 30 and 0.24 s at 1,000.

**Healthy batches** ran through all three stages at 400 requests/s, with both sites on one 8-core virtual machine. Three machines, which were up to 80% busy, passed
60, 7 and 7 analyses in a row. **On two others, which were 76% and 90% busy, the first watch rolled back.** Checkouts there stayed slow after the cutover: most took
over 0.5 s on one, and all over 2 s on the other. The cause is not established.

```
go test ./test/e2e -run PinnedCheckout -v -timeout 0 -default-analysis -bad-build-runs 20 -extra-checkouts 52
go test ./test/e2e -run HealthyBatch -v -timeout 0 -default-analysis -analysis-rate 400 -healthy-analyses 100 -healthy-services checkout,browse,profile
```

Each takes an hour or more.

## Trace intake

On 16 cores of a shared host, `go test ./internal/control/intake -run '^$' -bench .` decodes 150,000 spans/s on one core while every trace is
kept, and 1.5 million at one trace in 64.

In one run without TLS, on 32 shared cores at a load average of 63, the Collector's own exporters (gRPC, protobuf and JSON, all in gzip) sent to the three control nodes
of a lab's home site as fast as those accepted, for 45 s. No request failed and the store's leader did not change.

| | Idle | 360,000 spans/s at each node |
|---|---|---|
| Peak memory of a node, with one eighth of the window in use | 70 MB | 162 MB |
| Advance from 0 to 100 with `--skip-analysis`: three drift checks | 0.5 to 0.6 s | 1.6 to 2.0 s |
| Rollback | 0.34 to 0.36 s | 0.39 to 0.56 s |

## pgx's own tests

`scripts/run-pgx-suite` runs pgx's own tests against a lab's primary, directly and through a proxy, and compares them. On
PostgreSQL 15 and 18, about 2,750 pass both ways and 21 skip both ways. These are the differences:

| Test | Through the proxy |
|---|---|
| `TestConnectTLSPasswordProtectedClientCert...` (2) | The login succeeds, but the test fails: it reads `pg_stat_ssl`, and the gate's connection has no TLS. |
| `TestListenNotifyWhileBusyIsSafe` | Passes on 15, but takes minutes; not run on 18. PostgreSQL commits each of its 100,000 `NOTIFY` statements without waiting for a standby, so the gate waits. |

## Stored code

One read of a database's stored code took 55 ms for 300 tables, each with a view and a trigger, and 2.2 s for 10,000. The check for new code in a hold took 6 ms for 2,000.
Preparing 1,000 sessions at the other site took about half a minute.

## Faults

All runs had PostgreSQL 15.18, Redis 7.0, fsync on and 16 MB segments. fault-testing.md describes the workload and the checker, and the
journal has earlier runs and the defects that they found.

### On the lab

One lab ran `go test ./test/fault -long -seed 71` at ae2248f for 42 minutes, with data on disk, on a loaded, shared host with 32 cores. The broken builds were not run.

| Scenarios | Run | Passed |
|---|---|---|
| Directed | 50 | 50 |
| Aimed, of 1,420 | 58 | 56 |
| Random | 27 | 26 |
| Overlapping | 12 | 12 |

The histories hold 1.5 million successful operations and no violation of P1 to P3. Two scenarios broke P4 on a very slow link, which has since been fixed with a margin of under 1 s, and the third failure was a defect of the test.

At 0b897ab, `-seed 81` was stopped after 24 minutes. It had passed 18 aimed and 14 directed scenarios, with 510,000 successful operations, and had detected the broken builds that it reached.

A harness by models that wrote none of the product recorded 136,000 operations at 0b897ab, through 45 faults and 68 handoffs, with data on disk and two thirds of the cores idle. It also recorded jobs and hooks.
Its own checker found no violation of P1 to P5, and caught all 36 violations that were planted in the records. With one minority fault, a session stalled for up to 2.8 s in all. Routing returned within 1 s.
That checker sums only waits of over 0.5 s, and does not decide the promises on planning, analysis, backups and security.

**On four saturated cores, P4 failed** in that harness's runs at 0091420: a session's stalls added up to 12.5 s without a fault, and to 8.7 s with one (T3). An earlier run had 15.6 s, and a rollback made one checkout fail in another.
No run lost a write or gave a wrong answer.

An earlier build's run that did not wait for recovery between faults had 48 stalls over 5 s.

Some defects need a fault within a few milliseconds, so a few passes of a scenario prove little.

### On separate machines

These results are of a build before the current election and session code. A model that wrote none of the product ran the checks.

Eight virtual machines with 3 cores each ran under load for 10 minutes, with 9 ms and 1 Gbit/s between the sites. Their traffic went through tunnels, and their processor
speeds can differ by a factor of 2. They held two small PostgreSQL databases, two Redis that hold data, a cache, and an HTTP service with one pinned operation. A recorder at each
site sent 120 operations a second to each resource through both sites' proxies. `pgbench` offered another 300 transactions a second until faults closed its connections.
Every resource moved back and forth throughout, 2 s after its last move. Most faults lasted 6 s.

| Faults | Handoffs | Acknowledged writes, without the cache | P1 to P3 | Longest time without a write | Rollbacks, and the slowest return of HTTP calls |
|---|---|---|---|---|---|
| 21 kills, pauses, wipes and agent restarts, 8 of them at a handoff phase | 245 | 127,849 | Held | 4.1 s | 20; 5.1 s, except at a killed proxy |
| 6 cuts of the link and 4 partitions of a data host, two of each in one direction | 161 | 83,169 | Held | 2.7 s | 19; 7.2 s |
| 7 power losses of one data host, which drop its unsynced writes | 168 | 71,349 | Held | 1.6 s | 15; 3.9 s |
| 3 power losses of all data hosts of a site, for 2 s | 66 | 33,235 | Held | 6.9 s | 6; 5.1 s |

- The last row is outside the assumptions of P4, and five of its stalls exceeded 5 s. An earlier run had one of 7.8 s.
- The checker reported P5 for two rollbacks that ended as `incomplete` during a cut, since the other site had not acknowledged their routing by then.
  The HTTP log shows that all calls had returned after 5.5 and 7.2 s.
- Clients that the link cut off from the owner waited for up to 7.0 s.
- Every resource returned to six healthy replicas without an operator.
- The release window had a median of 36 ms in 658 releases, and a maximum of 108 ms. That counts only those whose source went on to `promote` or `reopen`.

Only the lab has tested that build with full disks and direct clients. Neither run had a clock step, an unlogged table or a client of a read-only address.

### Overlapping faults

One run of an earlier build on separate machines started each of 204 faults 2 to 5 s after the last, through 1,092 handoffs. P1 to P3 held, but
**writes stalled for over 5 s 48 times**. One stall, of 7.2 s, followed a single fault. The other 47 followed overlapping faults or a lost majority, and the
longest that ended by itself took 32.9 s. Later runs there waited for recovery between faults. `overlapping/N` has the first schedule.
In five such scenarios on four cores, with 50 faults of which 16 were exempt, the longest time without a write was 5.9 s, and no check failed.

## Planner

These are measurements of the planner. The host was a shared AMD EPYC virtual machine, and the timed runs used
16 of its cores. The comparisons of plans are deterministic.

### Against the first version

`go run ./bench/planner -seed 8 -spans 500000 compare OLD_SITESHIFT` (and `-seed 9`) lets both builds plan nine shapes of estate from the same traces, with the same flags.
The present build chooses the affinity rules of both plans and prices them. Each row covers 18 estates; a ratio is the present cost divided by the old one.

| Flags | Priced on | Worst mean: geometric mean of the ratios; highest | Worst route: the same | Routes over budget: old; now | Estates with more of those |
|---|---|---|---|---|---|
| None | The same traces | 0.87; 1.11 | 0.83; 1.06 | 646; 365 | 2 |
| None | Another sample | 0.88; 1.10 | 0.85; 1.17 | 776; 499 | 3 |
| `--max-batch-size` | The same traces | 0.99; 1.00 | 1.01; 1.09 | 1,270; 928 | 0 |
| `--max-batch-size` | Another sample | 0.99; 1.04 | 1.01; 1.10 | 1,366; 1,074 | 1 |

The search trades the three against each other. On the same traces, each plan that is worse in one of them is better in another.
A plan without flags takes about twice the CPU time of the first version.

### Against gpmetis

`go run ./bench/planner -seed 5 -bounds metis` (and `-seed 6`) generates nine shapes of estate. The search was tuned on other seeds.
Each estate is planned from a million spans and scored on another million, at 9 ms and 60 members a batch (20 for `medium`).

`gpmetis` partitions by call count. Its parts are ordered greedily, and get the same size limit, affinity rules and cost model.
Each of its figures is the best of 8 seeds on the scored sample, so no single plan of it need reach both.

| Column | Meaning |
|---|---|
| Ratio | The plan's cost in its worst state, divided by that of `gpmetis` |
| Between batches | The same, without the states at 5% and 20% |
| Bound | A cost that no plan can beat on the scored sample, divided by that of `gpmetis` |

| Estate, seed | Nodes | gpmetis mean, ms | Ratio | Between batches | Bound | gpmetis route, ms | Ratio | Between batches | Bound |
|---|---|---|---|---|---|---|---|---|---|
| hubs, 5 | 2108 | 3.33 | 0.66 | 0.65 | 0.30 | 61.8 | 0.42 | 0.42 | 0.23 |
| hubs, 6 | 2123 | 3.43 | 0.77 | 0.76 | 0.40 | 77.8 | 0.51 | 0.51 | 0.37 |
| shared-databases, 5 | 2112 | 1.46 | 0.60 | 0.56 | 0.18 | 65.9 | 0.42 | 0.42 | 0.16 |
| shared-databases, 6 | 2111 | 1.23 | 0.59 | 0.54 | 0.14 | 64.5 | 0.43 | 0.43 | 0.14 |
| giant-component, 5 | 2111 | 1.76 | 0.84 | 0.85 | 0.27 | 49.5 | 0.61 | 0.61 | 0.24 |
| giant-component, 6 | 2103 | 2.28 | 0.74 | 0.74 | 0.33 | 46.3 | 0.69 | 0.69 | 0.39 |
| monolith, 5 | 1416 | 1.84 | 0.99 | 1.00 | 0.66 | 23.0 | 0.80 | 0.80 | 0.39 |
| monolith, 6 | 1407 | 1.56 | 0.97 | 0.97 | 0.62 | 21.9 | 0.95 | 0.95 | 0.41 |
| uneven-traffic, 5 | 2088 | 0.88 | 0.86 | 0.48 | 0.14 | 172.0 | 0.17 | 0.17 | 0.05 |
| uneven-traffic, 6 | 2098 | 0.82 | 0.81 | 0.57 | 0.19 | 165.9 | 0.36 | 0.36 | 0.05 |
| medium, 5 | 241 | 4.42 | 0.77 | 0.77 | 0.41 | 225.9 | 0.19 | 0.19 | 0.13 |
| medium, 6 | 242 | 3.26 | 0.62 | 0.62 | 0.12 | 30.2 | 0.64 | 0.64 | 0.30 |
| power-law, 5 | 1381 | 3.21 | 0.74 | 0.84 | 0.47 | 74.1 | 0.64 | 0.64 | 0.24 |
| power-law, 6 | 1355 | 2.55 | 0.90 | 0.87 | 0.51 | 86.4 | 0.68 | 0.68 | 0.23 |
| chain, 5 | 642 | 1.24 | 0.97 | 0.90 | 0.49 | 45.2 | 0.48 | 0.48 | 0.26 |
| chain, 6 | 657 | 1.30 | 1.05 | 0.98 | 0.47 | 33.1 | 0.55 | 0.55 | 0.27 |
| fan-out, 5 | 1046 | 3.44 | 0.69 | 0.69 | 0.23 | 37.5 | 0.48 | 0.48 | 0.24 |
| fan-out, 6 | 1055 | 2.72 | 0.74 | 0.69 | 0.27 | 26.8 | 0.79 | 0.79 | 0.34 |
| Geometric mean | | | 0.78 | 0.73 | 0.30 | | 0.50 | 0.50 | 0.21 |

- **Mean:** no estate reaches half. The bound excludes it in three, where the plans are at most 1.5 to 1.8 times the optimum. In
  `chain, 6` the mean is 5% worse than that of `gpmetis`, in a state at 5% or 20%.
- **Worst route:** 8 of 18 estates reach half, and none is worse. The bound excludes half in none.

The bound on the mean routes a multicommodity flow that some state of every plan must separate. The bound on the worst route merges
the nodes that a cheaper plan would have to keep together, until they exceed a batch. On the estates of 9 nodes in
`go test ./bench/planner`, they are 75% and 99% of the optimum. On large estates, the gap between a plan and its bound may be
mostly the bound's.

### Against exhaustive search

`go run ./bench/planner -seed 5 exhaustive` plans 200 estates of at most 12 nodes, with 3 to 5 members a batch, and compares the
states between batches with those of every ordered partition. "Same constraints" admits only partitions that keep the tight
dependencies and budgets that the plan keeps. The two costs often conflict, so no plan is the best in each alone.

| Ratio to the optimum | Within 5% | Median | Worst |
|---|---|---|---|
| same constraints: geometric mean of both costs | 200 of 200 | 1.000 | 1.007 |
| same constraints: mean alone | 184 of 200 | 1.000 | 1.574 |
| same constraints: worst route alone | 184 of 200 | 1.000 | 1.493 |
| same constraints: one cost, without raising the other | 200 of 200 | 1.000 | 1.000 |
| any plan: geometric mean of both costs | 191 of 200 | 1.000 | 1.465 |
| any plan: mean alone | 154 of 200 | 1.000 | 2.514 |
| any plan: worst route alone | 181 of 200 | 1.000 | 1.493 |
| any plan: one cost, without raising the other | 194 of 200 | 1.000 | 1.479 |

### Time and memory

```sh
go run ./bench/planner -estates giant-component -spans 1000000 traces > traces.jsonl
GOMAXPROCS=4 /usr/bin/time siteshift plan traces.jsonl --max-batch-size 60 --output plan.json
```

| Spans (2,100 nodes) | File | Wall time, three alternating runs | CPU time | Peak memory |
|---|---|---|---|---|
| 1 million | 0.5 GB | 12.0, 12.6, 9.8 s | 23 to 29 s | 315 to 341 MB |
| 10 million | 5 GB | 62, 55, 49 s | 66 to 81 s | 365 to 408 MB |

With `GOMAXPROCS=2`, a million spans took 12.5 s and gave the same plan. Memory grows with routes times batches: the same shape at
2 members a batch needs about 1 GB.

### Against the lab

`make build && go run ./bench/accuracy [--rtt 40ms]` migrates a new lab under 200 requests/s, and compares the predicted
and measured added latency of 6 routes in 13 states. In each state the link switches, in random order, between an RTT of 0 and the
full RTT. The measurement is the difference, so slow changes of the machine's load cancel. A prediction is within tolerance if it is
off by at most 15% or one RTT.

| RTT | State duration | Means within tolerance | Median and worst error | p99s within tolerance | Median and worst error | Means, from the first state |
|---|---|---|---|---|---|---|
| 9 ms | 23 s | 78 of 78 | 0.2 and 3.6 ms | 74 of 78 | 0.8 and 20 ms | 76 of 78 |
| 40 ms | 21 s | 78 of 78 | 0.3 and 6.4 ms | 77 of 78 | 2.5 and 62 ms | 78 of 78 |

Each row is one run. The five p99 misses are on routes that write, with 70 to 340 requests at each RTT, so a few slow requests
decide them. The last column subtracts the first state's latency at an RTT of 0 instead. It includes the work of the extra proxy
hops, which the model omits, but also every change of the machine's load.
