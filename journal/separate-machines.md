# Faults on separate machines

The lab runs on one kernel, so it cannot drop unsynced writes or cut a host off. The goal was 200 handoffs and 200 faults on
separate machines, with no violation of P1 to P5 and no need for an operator. The check was run by a model that wrote none of
the product. The first counted run missed the goal, and the second, at `df5b7ea`, met it. No run has violated P1, P2 or P3.
[earlier-measurements.md](earlier-measurements.md#faults) has the current result.

## The run at `df5b7ea`

- A cluster was eight virtual machines. A site had three data hosts with 8 cores, each with an agent and a control node, and one
  host with 4 cores for a proxy and the clients. Two clusters ran side by side, which halved the time; they shared a link of 9 ms and
  1 Gbit/s, and a fault of that link counts once for each. Traffic went through tunnels with MTU 1,500.
- The data disks had 8 GB, so `wal_keep_size` was 16 or 512 MB. A loop restarted any role 1 s after it exited.
- A power loss killed a host's processes and dropped its unsynced writes. Most faults lasted 6 s, since a shorter one cannot
  show a stall of 5 s.
- One `test/fault/cmd/history` recorder ran at each site, with 150 operations/s a resource. pgbench offered another 2,000
  updates/s and completed about 1,200. Each ingress got 25 HTTP requests/s. The run was recorded in three parts.
- Three loops ran `resource handoff`, or `batch advance` and `batch rollback`, 1 to 3 s apart.
- The next fault waited until `status` showed six healthy replicas of each resource and no unavailable control node, for at most 19 s
  from the start of the last. A fault counts only if a host logged it; an aimed one whose phase did not come is left out.
- `history check` judged P1 to P3. A script judged P4 from both recorders' writes and the commands' times, and P5 from the HTTP log.

| Fault | Count |
|---|---|
| Power loss of one host; also wiped | 30; 6 |
| Partition of one host: both ways, outbound, inbound | 8, 4, 4 |
| The follower's primary cut off from the owning site | 6 |
| Link: cut, cut one way, 100 ms with loss, duplication and reordering | 6, 4, 2 |
| The source at a handoff phase: receives nothing, paused, agent killed, agent and server killed | 11, 6, 4, 6 |
| The new primary, 0 to 0.4 s into its promotion: receives nothing, paused, agent and server killed | 7, 6, 6 |
| Killed: primary, primary and agent, agent, Redis, proxy, one control node, all control nodes | 20, 17, 5, 6, 6, 7, 6 |
| Host paused; clock stepped by 20 s or 1 h; full disk | 4; 6; 6 |
| Graceful restart: agent, proxy | 6, 4 |

Of 3,025 handoff attempts, 2,934 moved, 69 were declined, 18 aborted, and 4 were unsettled when reported. Without a fault, no client
got an error, and the longest write across a handoff had a median of 445 ms on the busy database, about 315 ms on the other two and
79 ms on the cache. That is far above the goal of 85 ms.

| Measurement | Count | Median | Worst |
|---|---|---|---|
| Time without an acknowledged write, in 1,532,114 writes | | | 3.8 s |
| Release window, without a fault | 905 | 27 ms | 165 ms |
| Release window, whole run | 2,939 | 28 ms | 1.7 s |
| Primary killed, to the next acknowledged write | 20 | 0.30 s | 0.51 s |
| Primary and its agent killed | 17 | 1.28 s | 1.55 s |
| Rollback, until the old site answers every HTTP request | 388 | 0.10 s | 9.0 s, with all control nodes down |
| Fault healed, to six healthy replicas | 209 | 3.2 s | 21 s |

A further 60 overlapping faults in 75 s, 46 of them power losses, made sites lose their majority. P1, P2 and P3 held, and both clusters
were healthy within 9 s of the last. Writes stalled for up to 22 s.

## Later runs

| Commits | Where | Run | Result |
|---|---|---|---|
| `98cc417` to `571d77d` | Lab | 520 scenarios, with 2,796,765 successful operations | No violation in 519 checked histories. Three did not pass: a stalled host made agents replace healthy primaries in two, and one cut its link too late. |
| `1b151a2`, `571d77d` | Sample estate | 42 rollbacks, each with a kill, a pause or a link cut; 106,473 requests | No violation |
| `3bc8c29` | Machines | 533 handoffs and 30 process faults, with a Redis that holds data | No lost write, and one violation of P4, listed below |
| `3bc8c29` | Machines | Power losses: 4 of single hosts, 4 of a whole site, and overlapping ones | No lost write |
| `209d0df`, `6b14bf5` | Lab | 285 aimed and 23 random scenarios, with a Redis that holds data | All passed |
| `a161a83` | Lab | 56 directed, 271 aimed and 26 random scenarios, with 1,505,604 successful operations | No violation; longest stall 3.4 s. One did not pass, listed below. |
| `a161a83` | Machines | 28 process faults; 535 handoffs, 212,400 writes, 48 rollbacks | No violation; longest stall 3.4 s, slowest rollback 5.1 s |
| `a161a83` | Machines | 8 power losses of one host; 171 handoffs, 74,095 writes, 16 rollbacks | No violation; 1.7 s and 0.13 s |
| `a161a83` | Machines | 6 power losses of a whole site; 148 handoffs, 71,037 writes, 15 rollbacks | No lost write; three stalls over 5 s, up to 7.8 s. The release window of all three runs: median 34 ms, maximum 85 ms. |
| `0640430`, `cd9cf10` | Lab | 56 directed, 48 aimed and 29 random scenarios | All passed |

## Checks outside the history checker

Scripted clients compared their answers with a model, on one machine, at commits from `0ccc8d5` to `e923bb5`. They found the last four defects of the next section.

| Subject | Run | Result |
|---|---|---|
| Session state | 100 sessions that change settings, roles and statements, through 50 moves and 13 faults; 16 kinds of state through 4 handoffs on PostgreSQL 18 | Right |
| Unlogged tables | Six index types, TOAST, truncation and vacuum through 30 handoff commands, half with the target paused, on 15 and 18; a rollback with 940 MiB | Right, and `amcheck` passed on the former. The large one stalled writes for 1.0 s. |
| Read replicas | Both voters' receivers paused; the replica paused during handoffs; a transaction that blocks its replay through 14 handoffs | No unsaved write was confirmed or shown, and no hold waited. It caught up afterwards. |
| `detach` | Declined twice, then run, with writers, readers and advisory locks | No closed session or lost row. A reader that sets `READ WRITE` can write during it. |
| `upgrade-agent` | Eight agents of the first release, under load | No violation. The cache and an unlogged table were kept. |
| Fallback, and a rollback with the old site's agents paused | A pinned operation | Its calls returned after 0.7 s and 4.8 s |

## What the runs found

| Commit | Where | Finding | Change |
|---|---|---|---|
| df67dcb | Machines | A full disk made an agent delete an intact replica | A full disk is no reason for a copy |
| b3edd82 | Machines | The default `wal_keep_size` and a store of 365 MB filled the disks | The store keeps 30 s of history |
| 783dd2d | Machines, first counted run: 1,092 handoffs, 204 faults | P4: 7.2 s when the new primary stopped receiving just after it accepted | Such a primary is replaced sooner: 3.8 s at worst |
| 783dd2d | The same | P5: a control node was wiped while another was rejoining, and the site lost its store | The site restores the store from the remaining disk |
| efa018f | Lab | A follower's primary that could not connect to the owner was never replaced | It is rotated after 5 s |
| efa018f | Lab | P4: the open transactions of an unreachable proxy kept their locks until the link healed | The gate ends them after 2 s |
| e742948 | Machines | A killed primary and agent took 2.3 s, since standbys streamed the current segment twice from its start | Streams resume at the replayed page |
| e742948 | Machines | A rewind of 30 MB took 8 s, since it copied a segment of every old timeline | It skips them |
| 1871ccf | Lab | The first restore of the store crashed its node or looped, in 7 of 10 scenarios | Fixed in e8cafa8 |
| 1871ccf | Lab | A primary whose seal had timed out reopened its epoch on an old disk. It never recovered, and could have lost saved writes. | It must hold what its standbys acknowledged |
| 1871ccf | Lab | P4: a store that was lost during the hold stalled writes until it returned | Both stores answer a read before the release |
| df5b7ea | Lab | P4: a primary that hung while it reopened was never replaced | It is pinged while it opens. With the aborted hold before it, the stall was still 5.4 s, since two pings took 3.5 s. Without a delay between them it is 4.4 s. |
| df5b7ea | Lab | The agent wrote a configuration file into a wiped data directory, and then refused to copy into it | Its own files no longer count as foreign |
| 3bc8c29 | Machines | P4: after a pause of 6 s, a Redis standby did not replicate for over a minute, so the next single fault stopped writes for 6.1 s. The agent repeated a timed-out login on the failed connection, which returned the same error each time. | It repeats the command on a new connection |
| a161a83 | Lab | A former primary whose data directory was exchanged during its restart came up as a primary of its old timeline. No proxy used it, but it never rejoined. | A follower that answers as a primary is restarted |
| 0ccc8d5 | One machine | A read-only address answered `COMMIT; SELECT` beyond `max_read_lag`, and also a transaction that had lowered its isolation level | Such a request fails |
| 0ccc8d5 | One machine | With 45 MB unsent to a paused standby, `evacuate` stalled writes for 2.7 s and failed | It no longer waits for that stream |
| 1ca6934 | One machine | On PostgreSQL 18, a statement that was prepared again under another `TimeZone` returned its first literal after a handoff | The target prepares it again too |
| 1ca6934 | One machine | A graceful restart of the target's agent emptied the unlogged tables, and the command reported success. The refused release had caused an election at the source. | Every voter stages the pages |

Most came from the lab's long set, which had only been sampled before. Three of them need a fault within a few milliseconds,
and were hit once in about 1,400 scenarios.

## What was wrong with the checks

- The first run started each fault 2 to 5 s after the last, without waiting for recovery. 47 of its 48 long stalls were then outside
  the assumptions, and said little. Single and overlapping faults now run apart.
- The checker exempted a lost store or a cut link within 1 s of any resource's release. That hid the stall during the hold. It now
  exempts only the released resource, and only if the release came at most 250 ms after the fault began.
- One recorder alone reports a false P4 violation when the link cuts it off from the owner during a handoff. `history check` now
  merges the recorders' writes.
- Two labs on 8 cores saturated the processors and reported a stall that was probably only overload. A lab also grows by one segment a replica
  in each epoch, and filled its disk after about 60 scenarios, so it is now replaced after 25.
- The first regression scenarios for the old disk passed on the broken build, because killing the server made its agent notice. The
  scenario now exchanges the directory under a frozen server.
- A Redis that holds data was checked as a cache: with no final state and no limit on stalls, and on separate machines with every miss
  accepted. It now takes the list workload, whose first run found the last defect above.

## Still open

A rewind that handoffs interrupt took up to 21 s, during which a second fault at the site would stall writes. The databases
were small, so no copy or rewind here says how long a large one takes.
