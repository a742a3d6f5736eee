# Independent tests of 8fd8432b, and of the fixes to data, MySQL and stability

All testers were models, each on four cores of one machine, with labs on a tmpfs. Most scenarios ran once or twice. Each find has an entry in `bugs/` or a row in the known issues.

## Of 8fd8432b, for about an hour

| Part | Finds | Passed |
|---|---|---|
| The core | W88, W89, W90, W92 | Two checked histories under random faults, with about 260,000 operations, lost nothing. The heavier one failed 14 of 15 latency checks, probably on saturated cores. 65 rounds of schema changes under faults. |
| Clients and connectors | L96, L98, H161, W93, W94, D108 | 470 s of checked load on PostgreSQL 15, 18 and Redis. Jobs, gRPC, TCP services and TLS were not run. |
| The operator's tools | R52, L97, W91, H160, H162, H163 | About 40 random procedures under faults, 12 with MySQL. Full MySQL disks. Upgrades and `finalize` were not run. |

## Of the fixes, for 5 to 20 minutes of lab time each

| Fixes | Finds | Only read |
|---|---|---|
| L84, sessions, PostgreSQL's failover, the rollout | T49, D109, R53, H164 | H151, H152, H154, H161, L96, S33, S34, the abort of S35. The triggers of W88, W89, W92 and S32 were not repeated. |
| Takeover, Redis, external resources | L99, H165, L102 | L83, L90, L91, W65, W72, W90, D96, and the triggers of L82, L85 and W73. H155 was not reviewed. |
| Leases and placement | H167, H168, T50; H127 still shows without the raised priority | H143, H144, T48, H131. Raising a priority was refused on this machine, so only a package test covers it. |
| Slots, tablespaces, failed reads, W95 | W96 | Most of `failed-reads.md`, and W95 for external resources |
| MySQL | Eight regressions: L100, L101, H166, H169, H170, H171, T51, T52. A rolling upgrade from 8fd8432b passed. | L76's direct path, L95, L97, W80, W83, W84, W87, W91, H145 to H148, and nearly all fixes of sessions |

Nobody but its author has tried the fixes of these second finds, except L99, H165, H168, T49 and T50, whose scripts a tester ran again.

## Changed tests

A tester who wrote none of them compared the changes to existing tests.

| Test | Verdict |
|---|---|
| `ownership/scenarios_test.go` | Weaker by design: a dead host may take 3 s instead of 2 s, and a primary that does not receive 3.5 s instead of 2.5 s. Three new cases keep 1 or 2 s. |
| `health/cooldown_test.go` | Changed by design: after repeated changes of primary, a long wait only shortens the cooldown. |
| The new `ownership/balancer_test.go` | Its author doubled its limit of moves, and gave its slowest host 4 cores instead of 2, after the first version. It also gained two checks. |
| `checkFinalized`, `checkFinalizedBatches` in the rollout's model | Weaker: they skip a finalization that a later takeover by the source site has superseded. No earlier test reached that state. |
| The random faults of `ownership` and `test/fault` | Unchanged, but weaker (C27): 17% and 37% of them outlast the suspicion timeout, against 67% and 75% before. Their durations should rise. |
| MySQL's `TestAWriteThatWouldNotBeReplicatedIsRefused`, `TestANewKeyNumbers…` and the test of `FOUND_ROWS()` | Weaker when reviewed: they had dropped the refusal of `div_precision_increment` and the imposed key, which L100, L101 and H170 then needed. Those fixes' tests were not reviewed. |
| The others | As strict or stricter. The changes of the takeover's last two commits were not reviewed. |

`TestTheLongestWaitIncludesTheQueueOfAClientWithASchedule` failed once at a load average of 140. That fits T30, whose starved gate misses a client's queue; it was not examined further.
The upgrade test failed once on four shared cores, when an agent exited 245 ms into a hold, probably by the timeout of that drain.

## Leads

- MySQL's gate refuses `SET sql_log_bin = @old`, `SET binlog_format = @@global.binlog_format`, and a procedure with a local variable called `binlog_format`.
- The reproduction of W84 has no verdict, since its former primary is never elected again.
- Restoring `mysqldump --all-databases` stopped all five appliers at `mysql.slave_worker_info`, and forced five copies.
- A full disk of a MySQL primary gave no write and no failover in 25 s.
- A Redis checksum may end inside a command, so that an intact replica counts as damaged with `aof-load-truncated no`.
- A damaged PostgreSQL or MySQL standby at the follower site can be copied from an upstream that lags.
- Two proxies that reach only each other keep an old external route. A proxy that restarts with a saved hold may spread it.
- A resource that stays detached through two opposite takeovers may never rejoin.
- A deposed primary wins the next election on a tie, and then has the backoff (the cause of T50).
- With the prefix of L92, a script sees 3 entries in `pairs(redis)` instead of 23, and a failed call reports line 1.
- With its agent out of descriptors, a primary now stays, and stalls the writes of new connections.
- A session with a converting encoding, a temporary table and `default_transaction_read_only` is closed if it moves to an agent of 8fd8432b.
