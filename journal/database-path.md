# The cost of a database call

**Problem.** A checkout makes some 30 sequential calls, and the lab needed 18 cores for 400 requests a second. Each session had a
TLS connection and a goroutine for each direction in both processes, and each batch of replies ran a query through pgxpool. A
message that found a process idle woke the poller's thread, a spinning thread and the runtime's monitor.

On an idle 32-core virtual machine, alternating three times (`bench/database`):

| | Before | After |
|---|---|---|
| Query on one connection, median (direct: 159 to 181 µs) | 702 to 866 µs | 376 to 422 µs |
| Its CPU time, and the barrier's inside PostgreSQL | 642 to 773 µs, 87 to 107 µs | 213 to 233 µs, under 1 µs |
| CPU time of a query at 64 connections | 369 to 390 µs | 49 to 50 µs |
| CPU time of a Redis `GET` at 64 connections | 319 to 353 µs | 34 to 41 µs |
| Commit p99 at 2,500 a second | 5.3 to 6.8 ms | 4.1 to 4.9 ms |
| Result of 10 MB (direct: 13 to 14 ms), the worst gap | 64 to 73 ms | 18 to 20 ms |

## The event loop

Rewriting logins, holds and transfers as callbacks would have made the hardest code harder. Running them as coroutines on the loop
fails at the first mutex or channel. So a connection stays a `net.Conn`, and its goroutine lends its variables to the loop while it
sleeps in `Reader.Consume`. The handler returns `Stop` for anything that would block. The price is a `Write` that buffers, with
explicit backpressure, and one thread's rate for each resource. The old design reached the same 24,000 queries a second on nine cores.

Each part was then removed by itself. These ran on 6 cores of a busy host, three times in turn:

| Build | CPU time at 64 connections | At one connection |
|---|---|---|
| Everything | 40, 41, 49 µs | 163, 175, 208 µs |
| A TLS connection for each session | 67, 70, 87 µs | 69, 132, 174 µs |
| The loop always waits in Go's poller | 48, 51, 52 µs | 190, 228, 255 µs |
| A snapshot query for every batch | 48, 58, 61 µs, and 2 to 3 in PostgreSQL | 142, 167, 274 µs, and 24 to 55 in PostgreSQL |

The last column mostly shows whether the kernel happened to put the processes on one core. What did not help, in one run each on
the idle machine:

| Idea | Outcome |
|---|---|
| Poll for 100 µs before sleeping | One connection got slower, 562 against 388 µs, at 2.6 times the CPU time |
| Sleep 100 µs after each round, for larger batches | 61 against 50 µs at 64 connections |
| io_uring | Not built. Entering system calls is about 2% of the profile. The TCP send path is 35% and waking the receivers 24%, and it would pay both. |
| A Unix socket to the server | Not built. It would put sessions under the `local` rules of `pg_hba.conf`. |

An early run had siteshift at 50 µs and PgBouncer at 57. The three final runs had PgBouncer at 37 to 42, so that lead was noise.

Sending a batch's TLS records in one write took a 10 MB result from 34 to 26 ms of CPU time. Pooling the proxy's copy of unconsumed
requests took a 10 MB `COPY` from 49 to 34 ms. Both were measured on the busy host.

## What sharing a connection changes

- A handshake used to prove that a gate was alive before a request was written to it. Now a heartbeat within the last 0.5 s does. A
  Redis command on a new session within that time of a silent failure has an unknown outcome, as one on an open session has.
- The states of all held sessions would pass through one connection's slow start. The link emulator ends TCP on both sides and
  cannot show that, so the 8 sessions for each connection across the link are an estimate from the initial window, not a measurement.
- One bulk stream could keep the loop for a whole window. A reader now yields after 128 KiB.

## The barrier

| Step | Effect |
|---|---|
| Call `pg_current_snapshot` through the function call protocol, on the loop | 164 to 72 µs inside PostgreSQL for each call, on the busy host |
| Reuse the last proof while `xactCompletionCount` is unchanged | 72 to 1 µs without writes, and 56 to 10 µs beside 250 commits a second |
| Try `latestCompletedXid` as a snapshot with nothing running | 17 to 2 µs for each commit at 2,500 a second |
| Ask `pg_xact_status` before a marker, and read subtransactions from commit records | Rollbacks and savepoints need no marker |
| Start the proof from the epoch marker | One majority commit less in the write stall |

Comparing the WAL insert position with the majority's is simpler than the counter, but fails whenever any write is open. A query on
the client's own connection would see that transaction's old snapshot. Reading the running transactions from memory too would need
the layout of the process array, and its lock.

The first version took the counters' offset from `pg_shmem_allocations`, with a guess for versions 15 and 16, where they have no
name. The guess was wrong, and the comparison with a real snapshot refused it. The address now comes from the exported symbol.
A review then found that `pg_prepared_xacts` shows a transaction before the counter changes, so servers that allow prepared
transactions always query.

## Commits

A direct commit on a managed primary takes 0.5 to 0.7 ms longer than on a stock cluster, since the WAL and its acknowledgement each
pass two agents. A standby's agent now drops the status update between a write and its flush, and relayed sockets make raw system
calls. Together they halved that agent's CPU time at 2,500 commits a second, from 0.29 to 0.15 cores; they were not measured apart.

## The standing cost

**Problem.** Saturated lookups cost 50 µs, but a checkout at 40 a second paid 8 ms of CPU time for 31 calls, and twice PgBouncer's added latency.
At that rate nothing shares a write. Each call is six packets and six wake-ups, against two directly and four through PgBouncer. The proxy and the agent
made about 115 sends, 117 receives, 103 waits and 55 reads of the server's memory for each checkout. Sending took 29% of their time, being
scheduled 23%, and the barrier 6%.

Unless stated, the figures below are from virtual machines with 8 cores, in alternating runs. Other tenants slowed those by up to a factor of four, so
counts of wake-ups and CPU time are more reliable than latencies.

### Roofline

A relay of 40 lines of C, which only copies bytes, stood in front of a stock server. These are mean checkout latencies in ms, from pgbench, in three runs.

| Path | Linux 7.3 | Linux 6.18 |
|---|---|---|
| Direct | 6.0 to 6.3 | 3.3 to 3.7 |
| One relay | 10.6 to 10.9 | 10.7 to 11.7 |
| Two | 14.6 to 15.1 | 12.9 to 16.3 |
| Two, with a Unix socket to the server | 14.1 to 16.2 | 11.8 to 12.6 |
| Two, the first forwarding in the kernel (sockmap) | 11.7 to 12.9 | 12.4 to 12.8 |
| Two, each with a thread for each CPU that reads the sockets whose input arrives there | 8.9 to 9.8 | 16.0 to 22.0 |

So two processes that sleep cannot match one PgBouncer, however little they do. A Unix socket gained on one kernel only, and would change the rules of
`pg_hba.conf` that apply. Kernel forwarding gained nothing with a Go client (13 to 19 ms against 14 to 17). It needs privileges, a connection
for each session and TLS in the kernel, and leaves the proxy no copy of a request to redirect. Neither went into the product.

### What was kept

| Change | Before | After |
|---|---|---|
| The barrier reads the process array: its CPU time inside PostgreSQL for a transaction on hot rows | 154, 189 µs | 23, 39 µs; latency and rate within the noise |
| WAL and acknowledgements of a site on the loop: CPU time of the proxy and the agent for a commit at 2,500/s | 292, 292, 262 µs | 263, 249, 235 µs |
| The same at 500/s; its wake-ups | 860, 847 µs; 10.6, 10.7 | 822, 802 µs; 9.3, 8.9 |
| Then batches to the other site, at 500/s. The savings of that site's three hosts were not measured. | 822, 802 µs; 9.3, 8.9 | 711, 728 µs; 6.9, 7.3 |
| `serve agent --proxy`: added checkout median on 32 idle cores; wake-ups | 10.8, 9.0, 9.4 ms; 107 | 6.1, 7.4, 8.3 ms; 45 |

With the first three, on separate machines against the first release: commit p99 11, 18, 13 against 17, 28, 14 ms, and 12.2, 16.5, 14.1 against
11.0, 14.1, 13.9 thousand commits a second from 1,000 sessions. **The checkout did not change**: 111, 93, 91 against 101, 94, 85 ms. Nor did hot rows:
106, 118, 100 against 101, 110, 101 a second. The guess that the barrier's round trip limited them was wrong; the lock is held across three round trips of the client.

**The barrier.** It used to prove that each ended transaction is saved, which needed a snapshot whenever transactions overlapped. It now looks
at the commits that are not saved, and needs only to find each one still running. That needs no lock, since missing an entry only makes a reply wait.
Feeding such a list into the old proof would have been unsafe: it remembers a missed transaction as ended. The counters are no longer read.

The read of memory stays, since its gain is far outside the noise. In four alternating rounds:

| | Memory | A snapshot query |
|---|---|---|
| Checkout median, ms (direct: 10 to 11) | 24 to 30 | 46 to 51 |
| Hot rows, a second (direct: 273 to 282) | 213 to 224 | 145 to 170 |
| Commit median at 2,500/s, ms (direct: 3.2 to 3.3) | 4.8 to 5.6 | 8.3 to 8.9 |

A fault test then withheld all replies for 6 s after a promotion. A paused backend of the previous postmaster had outlived it, and the barrier
was still connected to it. Each start of a server now invalidates that connection.

**One hop.** A gate that accepts clients itself would need its own TLS, routes, redirects and refusals. A whole proxy in the agent's process
has them, and on the gate's loop it adds no wake-up. The two exchange their frames in memory, and keep the TLS connection for authentication and revocation.
That took a checkout's CPU time from 1.5 to 1.7 times PgBouncer's to 1.1 to 1.6 times, in separate runs. It is off by default, since a restart
of the agent closes its clients, and they have to be given a data host's address.

### What failed

| Idea | Outcome |
|---|---|
| Threads that follow the sender's CPU, always | Checkout 83 to 125 ms against 27 to 35, on a busy host |
| The same only for a stable sender and a free CPU, releasing Go's processor while waiting (3563acd) | 20, 22 ms against 19, 23 with a Go client, and 25 to 28 against 23 to 31 with pgbench. Beside other work, at most a third of the events reached such a thread. At 64 connections, 85 to 94 µs against 60 to 62. |
| `SCHED_IDLE` for the loop, so that the kernel wakes the receiver on its CPU | 39, 47 ms against 27, 35 |
| Polling for 400 µs with `sched_yield` | 22 ms against 27, 35, at 1.7 times the CPU time |
| Parking an idle loop at once, to let the runtime's monitor sleep (a939b89) | 369, 408, 459 switches a second in an idle agent against 412, 573, 431 |

**Not tried.** With 1,000 sessions the agent ran for up to a core and waited as long for one, while two or three were idle. Several loops for one
resource should raise that rate, and would need the barrier's rounds for each loop. [database-workers.md](database-workers.md) did that later.

## Polling during a chain of calls

**Problem.** The roofline above is that of threads that sleep. An earlier attempt polled for 100 or 400 µs, which is less than the round trip that the proxy waits for, so its thread
slept anyway. Polling for 2 ms after every event, with `sched_yield`, took the checkout from 24 to 30 ms to 12 to 14 (direct: 10 to 11), and hot rows from 213 to 224 a
second to 241 to 294 (direct: 273 to 282). It would also keep a core busy in every proxy and agent with a few hundred calls a second.

So a thread polls only for a stream on which both sides mostly answer within 1 ms. A single call, a commit and a call across the link do not qualify.
Polling for 1 ms gave 193 to 227 hot rows a second, and for 2.5 ms, which covers the commit, 198 to 265; without it they were 171 to 233.

Three alternating runs on 32 idle cores:

| | d60c6e8 | `--busy-poll=false` | Polling | PgBouncer |
|---|---|---|---|---|
| Added checkout median, ms | 11.5, 10.0, 11.3 | 8.8, 9.4, 10.8 | 3.4, 4.4, 4.4 | 5.9, 5.7, 6.5 |
| Its CPU time, ms | 7.4, 6.9, 7.5 | 7.2, 6.8, 7.4 | 13.9, 14.0, 13.7 | 3.1, 3.0, 3.2 |
| Hot rows, share of the direct rate | 53, 58, 67% | 67, 62, 69% | 89, 88, 90% | 76, 81, 81% |
| The sample estate's added median, ms | | 28.3, 25.5, 25.8 | 10.8, 10.0, 10.6 | |

**On a busy host, polling loses.** A thread that wakes preempts other work, and one that has yielded waits for the end of that work's time slice.
These are checkouts on 8 cores beside 10 processes that only compute, each in alternation with a build that does not poll:

| Suspension of polling | Median, ms; without polling | p99, ms; without polling |
|---|---|---|
| None | 41 to 59; 13 to 15 | 101 to 137; 34 to 54 |
| For 20 times the length of a slow yield | 22 to 32; 13 to 15 | 56 to 84; 34 to 54 |
| For 1 s, once slow yields have cost more than the polled events saved | 18 to 22; 17 to 19 | 56 to 114; 42 to 55 |
| The same, growing to 16 s (kept) | 15 to 22; 15 to 20 | 63 to 104; 50 to 84 |

Beside 4 such processes, the median was 14 to 17 against 17 to 23 ms, and the p99 about equal.

It is on by default, because checkout latency is a headline figure and the CPU time is idle time. With the whole generated estate on one machine, where every call is quick,
it raised the CPU time of the source site's proxy by 15% and of its agents by 11%. Where a round trip within the site takes over 1 ms, it never starts, and gains nothing.

**A wrong guess.** One run had a 10 MB `COPY` at 75 ms, against 40 at d60c6e8, which looked like a regression. A `COPY` takes either about 40 or about 80 ms on these machines, also directly.
The medians of three alternating runs were 52, 42 and 43 ms, against 85, 49 and 40 at d60c6e8 and 50, 44 and 41 directly.
