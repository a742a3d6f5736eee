# Independent tests of the upgrade, a fresh clone and MySQL

A model that had written none of this code ran these checks on three cores of a loaded host. All data was on tmpfs, so no flush was real and no power loss was tried.
It used PostgreSQL 15, Redis 7.0 and MySQL 8.4.2. Most cases ran once for each commit.

## The upgrade from cc449ca

cc449ca created a small lab, and moved a batch with a database and a cache. The nodes were then restarted as the manual and the changelog say, the agents by SIGUSR2 and each proxy beside a second process.
After `onboard --all`, the checkout batch moved, and both batches were rolled back. The load was 60 checked requests/s from cc449ca's `lab load`, and four `pgbench` sessions with prepared statements, which never reconnect.

| Upgraded to | Operations | Violations; client errors | Worst probe | `pgbench` rows: confirmed; stored | `verify` |
|---|---|---|---|---|---|
| 25e4c2e1 | 33,342 | 0; 0 | 4.0 s | 19,412; 19,412 | Equal |
| 2334b476 | 23,235 | 0; 0 | 3.1 s | 13,714; 13,714 | Equal |

- **Neither document said to run `migrate resume`,** so the first advance waited. Both do now.
- The worst waits are far above a cutover's. A restart of the agent with three PostgreSQL primaries held them for 3.1 s in the first run, in which one checkout took 5.9 s.
  The 3.1 s of the second run fell in `onboard --all`, which moved four primaries within 6 s. Its cause was not examined.
- The second run also wiped replicas while the versions were mixed. Agents of cc449ca copied from a new one, and a new one copied three databases while its site's other agents were old.
- On the upgraded lab, the primary of a database of 500,000 rows and its whole follower site were wiped during bulk updates, and a copied standby was killed. Standbys fetched WAL ahead five times,
  and `verify` found all six equal, before and after a handoff. No table was large enough to be verified in ranges.

## A fresh clone, at cedaa2ee

| Step | Result |
|---|---|
| `make demo` | No violation in 10,682 operations; 4 min 11 s with the build |
| The README's session | Passes as printed, but for the lab's directory |
| `make package`, unpacked elsewhere; then as `nobody` with an empty environment: | |
| the tutorial | All 5,000 confirmed transactions are present, and the faulty build is rolled back. Its `kill` of north prints "No such process" three times, which is harmless. |
| `siteshift demo` | No violation in 12,027 operations |

The package was not installed, and its units were not run.

## MySQL

Two to six PyMySQL clients inserted unique keys through both sites' proxies, repeated an unanswered insert with `INSERT IGNORE`, and incremented and read a counter. Every confirmed or observed row,
with its generated id, was compared with the data afterwards. No read could be below an earlier one. The finds came from reading the engine first; the ordinary faults found only the wrong sequence id.

| Trigger | Effect | Afterwards |
|---|---|---|
| A schema change that only the primary accepts: `ADD CHECK (WEEK(d) = 53)` under a session's `default_week_format`, or a wide table without `innodb_strict_mode` | **All five appliers stopped for good. After a kill of the primary, 39 elections in 40 s opened nothing.** | The first repair copied stuck replicas from each other at the follower site, and the second hung there. With the third, all six were healthy after 40 s, also with the kill. |
| `innodb_flush_log_at_trx_commit = 0` without log writer threads, and a kill | **The former primary lacked 50 of 915 confirmed rows, and counted as healthy.** With the writer threads, three kills lost nothing. | Repaired |
| A MyISAM table on an adopted primary | **The standbys were cloned without its rows, which a failover then lost.** | Repaired |
| `binlog_format = STATEMENT` and `UUID()` | **Six different values** | The session is now closed |
| `div_precision_increment`, `default_week_format` or `innodb_ft_enable_stopword` before a generated column or a full-text index | **The replicas gave other answers.** | The same. That also closes a session that sets one only for its queries. |
| `sql_log_bin = 0` in a procedure, in a multi-statement request, or without session tracking | **The row existed only on the primary.** | Open, as L76 |
| `UUID_SHORT()` into a signed `BIGINT` | It failed on each primary whose random `server_id` ended with a byte over 127. | Repaired |
| A login while no agent runs | The error had the wrong sequence id, so the driver raised an internal error. | Repaired, also with TLS |
| The agent connects between `CREATE USER` and `GRANT` | Every dry run was declined until that connection was killed. | Repaired |
| A stock replica becomes semi-synchronous after the adoption | It acknowledged 106 commits of direct clients while both standbys' agents were paused, and none of the proxies' clients. | Documented |
| `ADD PRIMARY KEY` to a table that was created without one | Error 1068, because of the invisible key | Documented |

**Nothing was lost or stale** in these cases, from 48369777 to 2a48e4b0:

- An unsaved commit, with the semi-synchronous wait intact, timed out or disabled, and then a kill of the server or of the site's agents. Neither a reader, `INSERT IGNORE`, a duplicate insert nor the other site revealed it.
- A paused agent or server, a kill of the whole site, an empty or old disk, SIGUSR2, rotations with purges, and kills around a handoff: 13,788 confirmed writes, and equal checksums on all six.
  These and the previous cases passed again at 10532810, with 16 applier workers: 15,633 confirmed writes.
- The adoption of a server with 20 unusual settings, a prepared XA transaction and direct clients; kills of the agent and of the server during one; a stock semi-synchronous replica, which makes it wait;
  a deposed adopted primary whose agent is paused, which answered no direct read; `detach` of an adopted primary, and during a failover.
- 21 kinds of session state, which moved, blocked the handoff or closed the session. No deleted auto-increment value was issued again after six changes of the primary.
- `verify` passed beside schema changes, and found a changed last bit of a `FLOAT`, a `NULL`, and a JSON string in place of a number.

With a stuck applier, a lagging second standby and a wiped primary, the site stayed closed, although the first standby's log had every confirmed write.

The tester's own mistakes: it took a 67 s outage for a bug, but two restarted agents wait for the third for PostgreSQL too. It counted a kill as done although the lab does not list a server that it has not started.
