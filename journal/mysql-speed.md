# The speed of MySQL, and its clients

**Problem.** The targets are a worst stall of 250 ms at 2,500 writes/s, and 85% of the direct rate in sysbench's read-write test. The first measurements had reached neither,
had no stock server to compare with, and no profile.

`bench/mysql/run` uses MySQL 8.4.2, 40,000 rows, a 9 ms link and real flushes. The lab's six servers, its other processes and sysbench share one host and one ext4 disk.
"Stock" is a primary with two semi-synchronous replicas and `sync_relay_log=1`, which is the same durability; "unflushed" has `sync_relay_log=0`. "Private" is the lab's primary without proxy and gate.
Stock has two replicas where the lab has five, so it is favored wherever the host is the limit.

## Roofline

- A commit waits for three flushes in a row: the redo log, the binary log, and the agents' logs. N sessions therefore write at most N per commit latency. Beside five standbys on one disk that
  latency was 10 to 17 ms, though a lone synchronous write took 0.2 to 0.4 ms. So 16 sessions reached only 900 to 1,600 inserts/s, and the target's rate needs 64. They reached 3,060 to 3,260.
- A standby commits at most one transaction of each worker for two flushes, and spends 0.4 ms of CPU on an insert. At 2,500/s, five standbys need five cores.
- The hold needs a few round trips of the link, or about 30 ms. It took 24 to 64 ms on 32 cores, but mostly after the load had ended.

## Profile

`perf` on two cores, with the data in memory and 4 workers:

| Share of CPU | `oltp_insert` | `oltp_read_write` |
|---|---|---|
| The standbys' workers | 31% | 16% |
| Their coordinators, mostly `sched_yield` until a worker is free | 11% | 4% |
| Agents, proxies, control nodes and the link emulator | 24% | 30% |
| The servers' sessions | 7% | 18% |

No function of the engine reached 1% in the inserts. The latency of the query of `guardSettings` was not measured. The first guess, that the agents' log was the largest cost, was wrong: the appliers are.
With the server's 4 workers the other site fell 7 s behind at 2,500/s, and 5 s at 700/s with 16 sessions. The handoff then waited until the load had ended, so its stall looked harmless.

## Options

| Option | Result |
|---|---|
| 16 workers | **Chosen**, as a default that `settings` overrides. One replica applied a backlog of inserts at 3,446, 5,164 and 4,011/s, against 2,397, 2,671 and 1,681/s. It costs 100 MB in each server, the primary too. |
| 32 workers | 4,303, 4,337 and 4,817/s on two cores: little more, for another 140 MB. |
| `GTID_ONLY=1`, which writes no position for each transaction | The workers took 0.21 to 0.27 ms for an insert, against 0.30 to 0.44. Rejected: it needs `REQUIRE_ROW_FORMAT`, and we have not shown that every DDL statement passes that. A failure would stop all standbys. |
| No flushes in a standby's server | Not tried. After a crash it could have a GTID without its rows. |
| Acknowledging before the relay log has a batch, and filling each segment with zeros ahead of the log | Tried together, once: 1,573 against 1,378 inserts/s with 16 sessions. That is within the noise, so neither was kept. |

## Results

On two cores of a busy host, with 16 sessions and 16 workers:

| Measure | Runs |
|---|---|
| `oltp_read_write`, transactions/s: proxy | 133, 126, 141 |
| Private | 155, 180, 176: the proxy has 86%, 70% and 80% |
| Stock | 308, 265, 222: the proxy has 43%, 48% and 64% |
| Stock, unflushed | 402, 385, 395 |
| The worst latency at 200 inserts/s, with a handoff and its return | 278, 497 and 302 ms; without them 82, 87 and 97 ms |

Both targets are missed there. No session reconnected, and no row was missing.

On a 32-core virtual machine whose idle cores woke slowly (the cores waited 470 to 780 s for the host in runs of under 130 s), the proxy reached only 17% to 51% of the private rate, since each of a transaction's
20 requests passes two more processes. It still equalled or exceeded stock: 142, 281 and 149 against 139, 111 and 106 transactions/s, with 16, 64 and 16 sessions. Stock flushes each event; unflushed, it reached 1,416, 903 and 482. A busy loop at idle priority on each core (`chrt -i 0`) removes that wait.

Left: each capture and login is inside the stall, for lack of a `driver.Preparer`.

## Clients

`test/mysql` moves the stock client, Go's driver, MariaDB Connector/J and WordPress 6.1 through a cutover and a rollback, with `caching_sha2_password` and the certificate of `client_tls`.
MySQL's own Connector/J is untested, since neither Debian nor conda-forge has it, and Maven's repository was not reachable.

WordPress reads each page of posts with `SQL_CALC_FOUND_ROWS`, and then sends `SELECT FOUND_ROWS()`. A capture between the two closed the session with an error, which WordPress only logs: it showed a total of 0.

| Option | Result |
|---|---|
| Keep the session from being idle after `SQL_CALC_FOUND_ROWS` | Not built. A client that never asks would block the handoff. |
| Select that many rows on the new server | Not built. The stall would grow with the count. |
| Capture the value, and put it into a request that selects nothing else | **Chosen.** It costs one query in each capture. A prepared statement, or any other use of the function, still ends the session. |

The last run, with 16 applier workers and handoffs at 2,500 writes/s, exceeded its time limit of 125 s, and its output was lost. So 16 workers are not shown to suffice.
By reading only: `UPDATE …; SELECT ROW_COUNT()` in one request may close a session that has just been captured.
