# One database on several cores

**Problem.** One thread served a resource in each process, and `pgbench -S` reached a tenth of its direct rate. Of that thread's time, 42% was in `tcp_sendmsg`, more than half of it
waking the reader on an idle virtual CPU. The profile above the system calls is flat: no Go function has 2%.

Unless stated, figures are thousands of transactions a second from `pgbench -S -M prepared` with 64 clients, on 32 virtual AMD EPYC cores, in single runs of 2 or 3 s. Such runs
differ by up to a fifth. [performance.md](../docs/design/performance.md#postgresql-and-redis-calls) has the alternating runs.

**A wrong baseline.** Since [servers are private](private-servers.md), the benchmark's direct path and its PgBouncers had passed through the agent's relay: 52 in place of 139 on 7 cores.
They now connect to the server's own address.

## Roofline

| For each request | Sends | Receives | Wake-ups of a process |
|---|---|---|---|
| Direct | 2 | 2 | 2 |
| One relay, or an embedded proxy | 4 | 4 | 4 |
| Two relays | 6 | 6 | 6 |
| Proxy and gate, saturated | 4, and a share of 2 | 4, and a share of 2 | 2 while they poll, else up to 6 and those between threads |

A relay of 30 lines of C only copies bytes, with an epoll instance for each thread. Directly, the rate was 186 to 216.

| Relay | One | Two in a row | On 7 cores (direct: 139) |
|---|---|---|---|
| 8 threads; 4 on 7 cores | 94 | 75 | 78 to 93; 64 to 68 |
| With a time slice of 100 µs | 97 (16 threads) | 78 | 88; 66 |
| And io_uring: one call for a round's receives, and one for its sends | 94 | 80 | 77; 65 (default slice) |
| And a Unix socket to the server, without io_uring | 115 | 86 | 90; 66 (default slice) |
| Polling | | 90 | |
| A thread for each connection | **170** | 94 | 107; 76 |

**So two processes cannot reach 60% of the direct rate on these machines, however little they do; about 45% is their limit.** Probably a direct client and its backend often
hand one CPU back and forth, which a single relay with a thread for each connection preserves; that was not traced. For TPC-B at scale 10, two relays reached 86%, and 97% with polling.

## Design

Workers take the sockets and handlers of a loop's sessions while that loop is saturated. The shared connection, the barrier and the WAL stay on the loop, where they are batched.
Sessions move between threads while they run, no peer can tell, and an idle loop has no worker, thread or connection more than before.

| Change | Its own gain |
|---|---|
| Workers: none, 2, 4, 8, 12 | 16; 45 to 48; 52 to 59; 68 to 70; 60 to 78 |
| They poll during a chain, as the loop does | With 8 workers, 68 to 70 against 50 to 54, at 11 cores against 6. TPC-B: 2.5 to 2.6 against 1.8 with no polling at all. |
| A time slice of 100 µs for dedicated threads, so that a backend which they wake does not preempt them | On 7 saturated cores, 49 against 39 without workers, and 56 against 50 with two. It is within the noise on 32. |
| A worker batches its own barrier and write while the loop sleeps | Not measured apart |
| With an embedded proxy, data passes from stream to stream on one thread | A prototype with a connection for each worker: 109 with 16 workers and 130 with 32, against 69 to 81 |
| From a gate's third connection on, a worker serves the connection with its first eight sessions | With 16 connections of 4 sessions, 73, 74 and 74 against 61, 65 and 64 |
| Durable Redis: one goroutine checks the stream for all waiting replies | On 7 busy cores, 41 against 72 µs of CPU time for a read and 55 against 89 for a write, at about the same rate |
| Redis's stream crosses the link in batches, as WAL does | All six agents at 500 writes/s: 0.28 and 0.30 cores against 0.34 to 0.40, of which about 0.23 is idle cost |

The cost is CPU time under load: a read takes 173 to 184 µs in place of 62 to 66, since workers poll, and a TPC-B transaction 2.6 to 3.0 ms in place of 0.6 to 0.9. Without any polling, 8 workers gave 46 to 49
at about 115 µs. A checkout at 40 a second has the latency of cc449ca, but 16 to 20 ms of CPU time against 14 to 16; the cause was not found. An idle replica's agent took 9.6 and 10.6 millicores
against 11.3 and 8.6 before, with 8 databases on a busy host.

**A wrong trigger.** Workers first started at 70% utilization. In the first alternating runs, reads stayed at 17, 18 and 27, although a forced number of workers gave 70. With
a single thread each, the proxy and the gate pass one large batch back and forth, and are busy for 36% and 65% of the time. A round of at least 8 messages and 200 µs now counts three times, and the same runs gave 72, 68 and 72.

## What lost

| Design | Outcome |
|---|---|
| A TLS connection for each worker, so that no request changes its thread | 63 against 68 to 70 with 8 workers, and 85 with 16. It loses the shared write, and would need more heartbeats or a protocol that moves a stream. |
| io_uring | No gain in the relay. Entering the kernel is 2% of the profile, and the wake-up is paid for each socket either way. Not built into the product. |
| A Unix socket to the server | 10% in the relay on 32 cores, and 3% on 7. `inet_client_addr()` would become NULL, and LDAP and PAM rules would not apply ([private-servers.md](private-servers.md)). Not built. |
| A sleeping thread for each session of an embedded proxy, as in the best relay | 39 to 48, with over 3 wake-ups for each request. The likely cause is the mutexes that all sessions share: the queue, the meter, the barrier and the lease. |
| `SCHED_FIFO` in place of the short slice | The same rate on 7 cores, and it needs a privilege |
| Four or more workers for TPC-B at scale 10 | 1.9 to 2.6 against 2.5 to 2.6 with two. Hence the number follows the workers' load, and not the sessions'. |

**On a host whose hypervisor withheld half of the CPU time,** every setting gave 4 to 7, two relays 10 to 16, and a direct connection 44 to 52. A change of thread costs much more there.
The single loop was not measured on that host.

## A livelock

The first test of the workers hung on one CPU. A loop waits in a raw system call, and called `runtime.Gosched` when a preemption signal ended that. `Gosched` has no stack check, and
rescheduling clears the request to stop. A collector on another CPU catches the goroutine in between, but one on the same CPU never did, since the short slice made the loop preempt it. A call that is
not inlined has the check. `TestAWaitingWorkerDoesNotStallTheCollectorOnOneCPU` hangs without it.

## Left

The standing cost of a checkout and the fleet's CPU time come from lightly loaded loops, which have no workers; [database-path.md](database-path.md) and [fleet-cost.md](fleet-cost.md) have their rooflines.
Direct clients still pass a relay on goroutines. A proxy's connections across the link stay on one loop.

## The standing cost appeared negative

`bench -standing-cost` printed -5.7, -8.1 and -8.8 ms. Since servers became private, its "direct" services had passed through the agent's relay, which took their median from 22 to 41 ms.
With the servers' own addresses it printed +10.5, +14.9 and +22.8 ms, beside 14.2 to 16.0 for cc449ca, on a contended host. So the standing cost has not fallen, and a direct client pays more than one that uses the proxies.
