# Independent tests of overload, teams, slow hosts and the link

A model that had not written these changes read each one, and then tried other inputs than its author's. Unless a row says "simulated", that was on a lab: all nodes on three cores
of a loaded host, on tmpfs, with PostgreSQL 15 and Redis 7.0. Most cases ran once. "Repaired" means that the same script passed afterwards.

| Change | Tried | Outcome |
|---|---|---|
| HTTP limiter | A mock of unlimited concurrency: a slower dependency, five times the load, a hung operation, an impatient caller | **Half of the calls got 503** behind a slower dependency, and **55% of a healthy operation's calls timed out** beside a hung one. Repaired. |
| | Simulated: 120 random cases of each of five kinds, with and without the limiter | At f6c6860, on other seeds than those of the first two repairs: 3.0 times the good calls in an overload, 1.6 times after a loss of capacity, and no hold lost 1% (one shed 88 calls). **8 bursts lost over 1% (at most 18%), as did 7 jumps of load and latency (at most 23%).** That is H121. |
| Descriptor budget | A limit of 256, with 400 idle clients, 400 silent ones and 300 slow calls | Holds: database logins succeed throughout. |
| Slow hosts | A core for each of two agents. Overload by queries, by logins and by parallel workers; a job at nice 19; spikes of 1 s; all hosts slow | No primary moved, also after 7eeabb0 lowered the threshold. |
| | 12 and 40 busy loops on the primary's core | No acknowledged write was lost. With 12, **the probe canceled the moves**. After 8170c29 the second attempt completed, at 14 s, with its sessions; with an unlogged table, three attempts in 20 s were declined. With 40, before that change, the primary was replaced like a failed one after 3 s and 9 s, which closed its sessions. |
| Excess WAL | 16 Mbit/s of WAL on a link of 10, with a second database, and the bandwidth configured or not | That database lagged by at most 0.2 s. **Its rollback waited 10 s behind the lagging one, and `--throttle-writes` ended with a stale reason.** Repaired: 0.8 s, and the throttled rollback took 109 s for 60 MB. |
| Teams, freezes, webhooks | Each role; a split batch in a freeze; a failing webhook during a cut link and restarts of a site's control nodes | Hold. All 139 audit entries arrived. |
| Concurrent advances | An abort, killed control nodes and a cut link, twice each; the sample estate under checked load | No write was lost. **A blocked rollback kept every other batch from its cutover, after their hooks had run.** Repaired. A batch still waits about 9 s behind another's long transaction. |
| External resources | A mock store: a slow `confirm`, a rollback during the hold and during a failing `promote`, a cut link at the commit, killed control nodes, a proxy without its snapshot | No write was lost, and never did both sites take writes. Behind a database's open transaction, the store moves and returns: two needless holds. |
| D2 | 20 idle sessions at a role's limit, through an evacuation and two handoffs, while others try to log in | Holds |
| D54 | A killed server with a tablespace in place | Holds: no replica was copied. |
| W24 | A comment of 70 kB or 3 MB before the statement | The gate closes the session. **A direct client's statement ran**, since its relay read 64 KiB, if `pg_tblspc` was writable. Repaired: it reads up to 8 MiB for the command, and rejects a statement that has none by then. |
| H95 | One record of 35 MB across 8 Mbit/s | **The follower changed its primary every 15 s, and never advanced.** Repaired. |
| H114 | A reused name after a handoff, with all, one or the other site's directories emptied | Holds, or is declined. The new, empty Redis opens at the site that owned the name last. |
| W46 | Eleven settings that change after a `PREPARE`, through two handoffs | Eight sessions equal a direct one after `DISCARD PLANS`. Three are named and closed, as documented. |
| `detach --start-patroni` | After a handoff, a rollback and an evacuation: the old scope, a new one, and without `--standby-upstream` | Patroni led the right server each time, and no write failed. |
| Kubernetes | The apply that took 9 s | Repaired; see [kubernetes.md](kubernetes.md). |
| Sentinel after a `detach` | Read | Left as documented. Proxies are not told of a detach, and naming the server would make clients repeat a command. |

H7, W59, W60, L18 and the store's quota were only read, with no find. Slow disks and networks were not tried.

The tester's own mistakes: two labs in one directory killed each other's servers through 160 elections. Busy loops of one session share one weight under Linux's autogroups, so 40 of them
slowed nothing; the first row on slow hosts had such loops, and was milder than intended. The first simulations compared counts of calls from differing random streams.

## Races in the lab tests

`RequireHealthy` asked only the agents, but the control nodes decide on commands. It now also waits until each of them has the link up, and lists no running node or instance as down.
The rolling restarts of control nodes in three tests had not waited for any of them. The adoption test ran 16 scenarios of six servers at once in one slot, and now runs four.
A failed test keeps its servers' logs. These were found by reading, and none was reproduced. One of these edits, an atomic replacement of the inventory, lost the file's group and failed the
adoption test in CI; it had been committed without a run of its scenario.

Two MariaDB servers that share a `tmpdir` delete each other's temporary tables: 1 of 12 concurrent installations failed, and none of 12 with a directory each. The test now sets one.

At a load average above 300, with other work beside CI, seals and rewinds outlasted their limits. Labs on tmpfs would hide that, and were rejected since no `fsync` would be real.

## Changed tests

| Tests | Verdict |
|---|---|
| The expected failures of H7, D2, D57 and T28 | Each has become an assertion of the right result. D57 keeps one for its remainder. |
| That of W2 | It now requires that such a session is closed. Six cases in which it had moved went with their code. |
| The return of a restored session | Weaker by design: it may read one snapshot. |
| The retention's reserve; the handlers of the enrolment; three Redis tests that reconnect | Other set-up, and the same assertions |
| Random loopback addresses; the renamed fields of the supervisor and the capabilities; the model proxy of the rollout | As strict |
| Three limits that are read from `test/stopwatch` | As strict in a process that runs. They forgive its pauses. |
| The sequencer in the ownership simulation; the health model; the gate's shared connections | As strict |
| The restart of every control node, now not parallel | The same assertions. Its dependence on a limit of 2 s is rarer, not gone. |
| The primary that stays on a slow host (7eeabb0) | Weaker by design: it has no requests, where it had 10 a second that waited 30 ms. Such a primary now moves. |
| A second batch's advance | It was declined, and now succeeds, by design. |
