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
The WAL still passes through goroutines. Moving it to the loop is the next step, and has to keep the seal's cut of the streams.
