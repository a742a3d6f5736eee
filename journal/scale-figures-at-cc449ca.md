# Figures of scale up to cc449ca

The manual held these until [the second run at full size](full-size-run.md). They are of builds up to cc449ca, and none has been repeated as it stands.

## A tenth, with the default analysis

One run of [the scale benchmark](../docs/design/scale.md#the-scale-benchmark) adopted 32 running databases and 3 caches from an inventory of 149 lines, in 33 s. At 6,000 requests/s to 184 services, it
planned from their traces, and moved the plan's three batches through 5%, 20% and 100%. It rolled the checkout's batch back, and moved it again without the analysis.
It then moved the migration state and finalized, and north's nodes and databases were killed under load.

| | Measured | Goal |
|---|---|---|
| Failed requests; lost, doubled or stale answers | 0; 0, in 5.5 million | 0; 0 |
| Analyses that passed at the first attempt; handoffs that did | 9 of 9; 51 of 51 | |
| Time for a batch | About 4 minutes | |
| Databases still unseeded after each batch's cutover | 19; 10; 0 | |
| Stall of a probe at a database proxy: median; worst of 46 | **309 ms; 2.1 s** | p99 250 ms; P4 5 s |
| Stall of a write request at the ingress: median; worst | **266 ms; 1.0 s** | p99 250 ms |
| Rollback of routing; of the pinned checkout; of the batch's ownership | 63 ms; 1.1 s; 2.1 s | 0.5; 3; 3 s |
| Checkout p99 before the move; added in the worst state, just after the rollback | 385 ms; **1.0 s** | +18 ms |
| Cores for 10,000 requests/s during the move: proxies; agents; control | **6.7; 7.6**; 1.3 | 5 for the first two |
| Busiest control node | 0.3 cores, 198 MiB | 1 core, 1 GiB |

Each site had three data hosts with 8 cores, and three hosts with 6 cores for the services and control nodes. The load generator was at ridge.
The longest hold took 0.82 s, and the longest probe across a hold 1.6 s. The probes of 2.1 s came 30 s after their handoffs, just after two hosts had lost about a third of their processor time to the hypervisor.

No fault was injected. A database held 65 MB, so `inventory apply` kept `link.seeding_budget` at 2 Mbit/s, and raised it to 32 only while the next batch waited for its copies.
Checkouts were 1% of the requests and not 0.25%, since the default trial needs 5,000 of them. The servers, machines and link were otherwise those of the next section.

## Both sizes, with faults

Each column is one run, on the same earlier build. A run planned from the cluster's traces, and moved each batch
through 5%, 20% and 100% with the analysis on. It rolled the checkout's batch back, moved it again, moved the migration state and finalized. On the way it
killed four primaries, two proxies and all control nodes, and cut the link for 6 s.

| | A tenth | Full size | Goal |
|---|---|---|---|
| Services; databases; caches; batches | 184; 32; 3; 3 | 1,811; 320; 24; 5 | |
| Data hosts; service hosts, at each site | 3; 3 | 44; 30 | |
| Requests/s answered before the move | 5,994 | 60,127 | 60,000 |
| Writes/s; on the busiest database | 2,502; 500 | 25,041; 4,960 | 25,000; 5,000 |
| Databases moved | All, in 2.7 minutes | All, in 6.5 minutes; then 15 s without north and without an error | All |
| Lost, doubled or stale answers | 0 in 1.3 million | 0 in 47.5 million | 0 |
| Failed requests within 10 s of a fault; others | 18,322; **97** | 163,497; **1,485** | |
| Stalls without a fault, one for each database and command | 40 | 516 | |
| Stall of a probe at a database proxy: median; p99; worst | 240 ms; **2.6; 2.6 s** | **267 ms; 19.9 s; over 20 s** | p99 250 ms |
| Of those, over 5 s (P4) | 0 | **31** | 0 |
| Stall of a write request at the ingress: median; p99; worst | 238; **562; 562 ms** | **260 ms; 1.1; 1.7 s** | p99 250 ms |
| Rollback of routing, at the clients; of the pinned checkout (P5) | 132 ms; 2.6 s | 162 ms; 1.3 s | 0.5 s; 3 s |
| Rollback of the whole batch's ownership | **3.7 s** | **4.3 s** | 3 s |
| Checkout p99 before the move; added in the worst state | 232; **398 ms** | 1.0; **3.2 s** | +18 ms |
| Highest added mean of another route; the plan's highest | 1.6 s; 1.8 ms | 230; 1.9 ms | |
| Requests on the link, typical; the plan's figure | 7; 25 Mbit/s | 66; 250 Mbit/s | |
| Replication on the link, typical | 7 Mbit/s | 64 Mbit/s | |
| Cores for 10,000 requests/s before the move: proxies; agents; control | **7.5; 6.7**; 1.4 | **7.2; 7.8**; 0.3 | 5 for the first two |
| The same during the move, with the probes' writes | 10.0; 8.5; 1.9 | 9.4; 9.3; 0.5 | |
| Busiest control node during the move | 0.3 cores, 207 MiB | 1.0 cores, 459 MiB | 1 core, 1 GiB |

**The stalls over 5 s** were queues on slow hosts; no gate held writes for more than 2.0 s in one command. A probe sends 50 writes a second on two
connections, so its queue grows once a write takes over 40 ms, and in these 31 cases writes took 46 to 168 ms. They follow the processor time that the hypervisor took from a host:

| Most steal time on a host of the database's replicas or probes | Under 10% | 10% to 20% | 20% to 30% | More |
|---|---|---|---|---|
| Stalls over 5 s | 0 of 108 | 7 of 288 | 7 of 77 | 17 of 43 |

The other three failures of the check, on the slowest host, were sums of pauses of at least 100 ms: 6.2 and 6.7 s without a fault, and 10.6 s with faults.
The analysis rolled the last batch back twice for the latency of that host's databases, and passed it the third time.
Afterwards, one service timed out on about 1,400 requests in 100 s. That build did not move primaries off slow hosts.

**What was real.** Hosts were virtual machines with 8 cores, or 3 for a control node. Each database had three PostgreSQL 15.18 servers
at each site, with fsync on and 16 MB segments: 1,920 at full size. The link had 9 ms RTT and 1 Gbit/s; its rates above are TCP payload,
summed over both directions. Load generators ran outside both sites.

**What was not.** A database held 8 MiB and the run's writes, so 45 TB is [arithmetic](../docs/design/scale.md#the-link-for-45-tb), and seeding had ended before the first batch moved.
The rates were offered, and no run looked for the highest one. The machines shared their processors and tunnelled their traffic. That noise exceeds both the
checkout's goal and the planner's predictions, so these runs cannot test either. The planner assumes 1 KiB for a call without a traced size, and these calls are about a quarter of that.

| Settings that were not the default | Values |
|---|---|
| `analysis`, to take seconds | `soak: 2s`, `min_request_count: 5`, `trial_percent: 8`, `trace_window: 1m` |
| `analysis`, for machines that differ in speed | `max_latency_ratio: 2`, `latency_margin: 200ms` |
| `planning`; `link` | `batch_count` 3 or 6, the request rate, a critical checkout route; `max_concurrent_copies: 6` |
| PostgreSQL | `shared_buffers` 64 MB, `max_connections` for the pools, `wal_keep_size` for two minutes |
| The generated services | `GOMAXPROCS=3` |

## 1,000 machines

One run of the first version, not repeated since, had 986 proxies, 974 of them on machines with one core. Each of those had a client that asked every 100 ms which site served
it, sent one request a second, and wrote once a second on its own connection to one database. The link had 9 ms RTT and no cap.

| | Measured | Goal |
|---|---|---|
| Rollback, until the last of 974 clients is answered by the source site; clocks differ by up to 80 ms | 114, 120, 122 ms | 0.5 s |
| Rollback of ownership | **9.2, 11.0 s** | 3 s |
| Stall of the database with over 1,000 sessions, in five handoffs | **2.1, 3.2, 3.3, 9.0, 18.1 s** | 250 ms; P4 5 s |
| Failed operations, without any fault | **2,437** of 1.4 million | 0 |
| Lost, doubled or stale answers | 0 | 0 |
| Busiest control node | 0.5 cores, 139 MiB | 1 core, 1 GiB |

The gate held writes for only 0.5 to 0.6 s. Sessions waited during the 8 to 10 s of preflight and after the redirect, on 8-core data hosts that
were two thirds busy. clients.md has the present stall with 1,000 sessions, from fewer proxies.

## Control plane

`go run ./bench/control -tokens=false` runs three control nodes a site, limited to 4 cores each, with 1,000 proxies, 120 agents and 320 resources on one
machine, at 9 ms RTT. Each proxy is the real control client with its own credential, and reports generated traffic to 40 services. The agents make a
handoff's store calls without a database. All files were on tmpfs, so a disk's fsync time comes on top.

| | 1,800 services | `-services 18000` |
|---|---|---|
| Runs and host | 3, on 32 idle cores | 1, on 20 cores of a shared host |
| Leader in steady state, cores | 0.44 to 0.52 | 0.55 |
| Leader during an analysis, cores | 0.73 to 0.86 | 0.96 |
| Leader during consecutive cutovers, cores | 1.39 to 1.51 | 1.00 |
| Largest control node, MiB | 188 | 633 |
| Weight change, until every proxy has acknowledged it: median, worst | 114 to 124 ms, 161 ms | 361 ms, 607 ms |
| The same in a cutover or rollback of 20 resources: worst | 192 ms | 416 ms |
| The store calls of one of those handoffs while writes are held: median, worst | 12 to 16 ms, 114 ms | 18 ms, 38 ms |
| `status`, median | 49 to 54 ms | 116 ms |
| `apply` | 0.21 to 0.28 s | 2.1 s |
| Leader killed, until a rollback has reached every proxy | 0.72 to 0.83 s | 1.2 s |

In a deployment, `routing_duration` in a command's JSON result is the time of the weight change. With tokens, all 1,126 nodes enrolled and started in 37 s
on the shared host.

## Idle nodes

`go run ./bench/idle` puts 32 PostgreSQL replicas on each agent. On 14 cores of a shared host, each replica took 4.2 millicores and 4.5 MiB in its agent,
and 5.0 millicores in PostgreSQL. With `-databases 4` on an 8-core virtual machine, a proxy took **3.4 to 3.9 millicores** (first release: 11 to 13) in three runs, against a goal of 2.

## Soak

`go run ./bench/soak` migrates the sample estate and rolls it back for an hour, under 40 checked requests/s. It shortens the retention of WAL and traces, fixes the size of the services' pools,
samples every process after each cycle, and fails if a median, or the peak of the WAL, grows from the second third of the run to the last. **No run has passed yet.**

| Run | Handoffs | Ended | Growth beyond the tolerance |
|---|---|---|---|
| An hour on a 6-core virtual machine, with growing pools and a backup in each cycle | 1,308 | Without a client error | Seven comparisons, which those two and moving primaries explain |
| 39 minutes on an overloaded host | 1,054 | At a handoff that timed out, with one client error | Four: connections that moved between control nodes (two), the phase of the WAL's cycle, and 17 of 614 goroutines |
| 22 minutes there, with `-pause 6s` | 888 | At a handoff that timed out | Two: the WAL, as described below, and 16 of a proxy's 160 file descriptors |

No run gave a wrong answer. **A handoff waits for no checkpoint**, so a database that changes its site faster than a checkpoint completes keeps all its WAL
meanwhile, and its former primary recovers for longer. Two databases reached 1.8 GiB in about 100 such handoffs, and fell to 0.2 GiB at the next complete checkpoint.

Three things grow by design: the audit log, by 3 KB for
each handoff up to 16 MiB; the servers' logs; and `pg_wal`, by one small history file for each epoch.
