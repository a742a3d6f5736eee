# The final check of the promises

A model that had written none of the features listed the promises of the brief and the manual, read the code behind some, and recorded clients under load and faults. It wrote four of the fixes below, and a second model reviewed at least the first three.
Each lab ran on five cores of a host that other work shared, at times beside a second lab, with PostgreSQL 15, Redis 7.0, data on disk and fsync on. Databases were nearly empty. Each run was made once, unless it is listed twice.

## Finds

| Find | How | State |
|---|---|---|
| [L75](bugs/L75-readopted-standbys-share-a-tablespace.md): replicas of one host shared a tablespace, and lost it together | Following the manual | Fixed |
| [W62](bugs/W62-consumer-ahead-of-a-takeover.md): a subscriber skipped commits after a takeover | Reading | Fixed |
| [H124](bugs/H124-read-only-address-after-a-finalize.md): a read-only address failed for good after `batch finalize` | Reading | Fixed |
| A read replica that fetched WAL ahead of its replay could get unsaved commits | Reading, within minutes of that change | Fixed by its author, and never reproduced |
| A team's webhook that refused a quarter of its requests had only 9 of 30 notices at the end of one run of three | A history | The backoff grew although requests were accepted, which is fixed. That this was the cause is not shown. |
| A standby did not start after its upstream had been promoted during its rewind | Overlapping faults, once | Open. It was copied without an operator. |

The first four each came from two features together. Random faults found no lost write and no wrong answer.

## Histories

The checker is that of `test/fault`. The Redis held data in all but the last aimed run and the `peak` ones. An operation counts if it succeeded.

| Commit | Scenarios | Operations; faults | Result |
|---|---|---|---|
| 25e4c2e1 | 2 random, at `-rate 1200` | 211,000; 10 | No violation |
| 34a92068 | 4 random, at `-rate 2500`. The cores were saturated at about 2,700 operations a second in all, and most cutovers were declined or aborted. | 797,000; 29 | No violation. One session's stalls added up to 7.7 s, which the checker excuses on saturated cores. One scenario failed by [a defect of the test](review-of-changed-tests.md). |
| 82a85211 | 13 random, at `-rate 900` | 992,000; 81 | No violation; the worst session stalled for 4.9 s |
| 82a85211 | 15 aimed kills, pauses and restarts, with `wait_for_both_sites` on every resource | 120,000; 30 | No violation; 4.0 s |
| 4c102e9b | 2 with pipelined sessions, and 4 overlapping at `-rate 600` | 720,000; 101 | **P4 failed once:** the failover from a paused Redis took 5.02 s at two proxies, between two cutovers, beside a second lab. One more failed for the standby above. |
| 2334b476 | 26 aimed | 158,000; 57 | No violation; 3.8 s; routing returned within 5.1 s |
| 2334b476 | 4 random, at `-rate 1200`: about 3,000 operations a second | 463,000; 31 | No violation; 5.3 s on saturated cores |
| 2334b476 | Pipelined sessions through handoffs, at 5,200 requests a second | 60,000 beside them; 32 | No violation |
| 989c1018 | `peak/advance`: `overloaded_cpu`, `overloaded_locks` and `slow_host@source`. These need an idle host, and its load average was over 90. `slow_host@target` was stopped unfinished. | 209,000; 1 | The overloads had no violation: one moved, and one was declined. **`slow_host@source` broke P4:** a write waited 12.7 s, and a session 16.4 s in all. The cutover aborted. |

## Promises

| Promise | How it was checked | Commit | Result |
|---|---|---|---|
| P1 to P3: no saved write is lost, one site writes, sessions read their writes | All histories | Above | Held |
| P4: 5 s for a cutover | The same | Above | **Failed twice,** as above. Otherwise a database stalled for at most 4.8 s. |
| P5: routing returns within 30 s | The same, with weighted and pinned calls | Above | Held |
| Recovery without an operator | After each scenario | Above | Held |
| A takeover loses only what it reports | Writers and readers at both sites, through a cut, the takeover, `open`, `rejoin`, `verify` and a handoff back; with read replicas, a tablespace, `wal_directory` and `require_approval` | 34a92068, 2334b476 | Held: 71 of 3,888 and 68 of 4,431 writes were lost, all within the window. All four servers of the lost site kept a table that it had written during the cut. |
| With `wait_for_both_sites`, it loses nothing | The same, in the other direction | 0a382948 | Held: 0 of 3,581 |
| The WAL archive survives a takeover | A restore after it and after the handoff back, once with a failover at the lost site and once with a stalled archiver | 82a85211 | Held |
| A read-only address keeps `max_read_lag` | 3,400 reads in those takeovers, which began with a detach, a restart of the forwarding agent and an adoption | The same | Held. It refused writes while it was forwarded, and the writers saw no error until the cut. |
| A change consumer misses nothing | A subscription and `pg_recvlogical` through a takeover | 2334b476 | Held after W62 |
| Concurrent batches; TLS, TCP and pass-through | Five batches moved and returned four times, with a kill, a pause or a cut in each command, under a database history and 12 clients of HTTPS, TCP and mutual TLS | 4c102e9b, 2334b476 | Held: no wrong or doubled answer in 103,000. Open streams returned within 21 s. Away from a fault, each stream saw only its one close for each move. |
| Teams, freezes, `batch finalize` | In those runs: another team's batch, an override by a team, a rollback in a freeze, a rollback and a failover after the finalization | The same | Held |
| The audit webhook gets every entry | The same, with a quarter of its requests refused | The same | Held: 543 and 528 entries |
| Each action is logged once | 64 concurrent `onboard --all --reopen` | 989c1018 | Held: 192 entries |
| The admission queue; slow hosts | The `peak` scenarios above | 989c1018 | No wrong answer. The starved source broke P4. |
| Patroni's and Sentinel's adoption; external resources | Only the existing tests of the estate and of MariaDB, under their checked load | 2334b476 | Passed |

## Not checked

- MySQL, the upgrade and a fresh clone, which [another model checked](independent-tests-of-the-upgrade-and-mysql.md).
- Separate machines, power losses, large data, PostgreSQL 18 and Valkey. No event loop had the cores for its workers.
- The HTTP limiter, a move away from a crowded host, more than 12 proxies at a site, and the pacing of copies. The last three were only read.
- The planner, the analysis, jobs, hooks, the store's backups, security and the dashboard. They have only their tests, and earlier checks.
- Commits after 989c1018.

At bf8ccbc2, 197 of the 201 earlier reproductions passed. One failed because its fixed port was taken, and passed when repeated alone. Those of H115, L27 and H29 reached no verdict, as they assume earlier behaviour.
