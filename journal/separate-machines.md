# Faults on separate machines

The lab runs on one kernel, so it cannot drop unsynced writes or cut a host off. The goal was 200 handoffs and 200 faults on
separate machines, with no violation of P1 to P5 and no need for an operator. The check was run by a model that wrote none of
the product. The first counted run missed the goal, and the second met it; [guarantees.md](../docs/guarantees.md#evidence) has
its figures. No run has violated P1, P2 or P3.

## Method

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

## Still open

A rewind that handoffs interrupt took up to 21 s, during which a second fault at the site would stall writes. The databases
were small, so no copy or rewind here says how long a large one takes.
