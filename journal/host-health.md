# Host health

**Problem.** A busy primary that shared one core with three other processes made its clients wait 10 to 21 s, while `status` counted six healthy replicas. No part of the agent
asked whether another host would do better. `liveness` asks whether a server is dead, the standby's poller whether a replay hangs, `budget` whether background work delays commits,
and `capacity` read `/proc/stat` for the whole machine, whatever the cpuset or the quota.

## What to compare

| Option | Result |
|---|---|
| The callers' wait alone, or the server's run-queue wait | Equal for a slow host and an overloaded database. |
| Pressure stall information, or the delay of a probe's wakeup | Own load raises them too, and only the primary's host has that load. |
| The primary's latency against its standbys' | They do different work. |
| What each host offers: its cores minus other programs, within cpuset and quota | Chosen for the CPU. Own load cancels out, so equal hosts compare equal at any load. |
| A flush and a round trip, against the peers' | Chosen for the disk and the network. Own load does not cancel out. |

A model tester read the last row and named two loads that would circle the hosts: a primary bound by IOPS at a low byte rate, and one that fills its interface. One rule covers both: if a
component turns slow here just as it has recovered at a flagged peer, it came with a primary, and counts as overload for an hour. That costs one needless move.

The probes are calls, not fields of the status datagrams. They then cover the same 0.4 s on every host, cost nothing while no caller waits and a core is free, and leave the wire to cc449ca
alone. Agents with the same boot, cpuset, quota, device and network namespace are one host, so a lab on a saturated machine moves nothing by construction.

## What the first runs showed

- The confined host still gave its servers 0.61 to 0.70 cores, not the expected quarter: the scheduler is fair to each process, and the server has many. A ratio of 1.5 would have missed peers of one core, so it is 4/3.
- The simulation moved primaries eight times on a site where every host was 90% taken, since noise made a peer look free. A peer now needs a quarter of its cores free, or to lose at most a quarter.
- The primary left after 8.5 and 7.3 s. The gate's 90th percentile of the wait read 28 to 319 ms in successive samples while the worst wait was seconds. The model takes the peak of 2 s.
  A first design waited twice as many probes for a wait under 0.5 s (5.0 s). Now the move's checks, 0.7 s on such a host, run after three probes, and the hold begins only if the host is still slow. A model tester saw two moves canceled by a single
  probe on a noisy machine, so one fast probe no longer outweighs five slow ones, and a probe without an answer counts for nothing.
- The check during the hold started four programs to describe the host, which it does not use. Without them it took 0.1 s.
- The hold is mostly the capture of the sessions: 1.0 s for 64, and 1.6 s with the check for 200. With 1,000, the concurrent captures starved the agent, which lost the leases of all three resources on the host.
  Captures now take turns, 12 at a time. Closing the sessions without a turn at once starved the agent again, by the exits of their server processes, so they are closed after the seal.

## Results

`bench/stall -scenario idle -handoffs 1 -slow-core N`, open loop, on one shared virtual machine: the lab and its clients on three cores, and the primary's agent and servers on a fourth beside three
busy loops. PostgreSQL 15 with 16 MB segments and fsync on a memory file system, 100,000 rows.

The host was slow for 6 to 15 s. Each entry is one run, and the runs were not all alternated.

| Sessions, writes/s | Build | The primary left after | Named after | Worst wait | Errors |
|---|---|---|---|---|---|
| 64, 4,000 | cc449ca | never | never | 4.7 s | 0 |
| 64, 4,000 | moves from a wait of 0.1 s | 3.8, 4.4 and 9.2 s; twice not within 9 s | 1.7 to 2.8 s | 2.7, 3.9, 5.5, 8.0 and 5.5 s | 0 |
| 64, 4,000 | moves from 20 ms (kept) | 4.1 and 3.7 s | 1.6 s | 4.0 and 3.2 s | 0 |
| 64, 3,500, the target after a release | cc449ca | never | never | 8.2 s, and growing | 0 |
| 64, 3,500, the target after a release | from 0.1 s | 2.9 s | 1.7 s | 3.0 s | 0 |
| 200, 3,500 | from 0.1 s | 4.5 s | 1.8 s | 3.4 s | 0 |
| 1,000, 3,000 | cc449ca, on a busy machine | never | never | 335 s | 3,647 |
| 1,000, 3,000 | closing at once, on a busy machine | 7.6 s | 2.8 s | 21 s | 1,000 |
| 1,000, 3,000 | closing after the seal | 6.2 s | 3.1 s | 10.4 s | 843 |

In the late moves the host was named in time, and no move began. The likely cause is the gate's wait, which read far too low in an earlier trace, so the threshold is now 20 ms, or sessions that never pause.
With 1,000 sessions the target is missed. Their reconnection alone overloads three cores: a plain kill of the primary gave 45 s on the busy machine.

In three further runs another job saturated the three cores too. After a cutover the primary left in 4.1 s, but its new host could not keep up (9.3 s). In the other two no peer had room, so the
host was named and the primary stayed: 20 and 12 s, against 11 and 5.9 s for cc449ca under a different load.

An overload of three equal hosts, with one core each and waits of 22 s, named no host and moved nothing in one run. The clients shared a core with the other site, and may have been the bottleneck.

## What was not merged

The four detectors answer different questions, so only their measures are shared. `capacity` and the model use one reading of the CPU, and `budget` and the model one flush probe. `liveness` still decides
a kill, and `supervision` a hung standby. Those need no peer, and must work when none answers.

## Costs and limits

- A move closes transactions that stay open for 1 s, such as a dump, once the callers wait 0.5 s. `ignore_slow_hosts` turns the moves off.
- A primary whose callers do not wait stays. The old primary restarts by crash recovery from its last checkpoint, since the move waits for none.
- Other programs inside the same cgroup quota are not counted, nor is a processor that has only become slower. A host without PostgreSQL has no disk probe. On a host with no free core, the disk and the network are not judged.
- Slow disks, slow networks, quotas and stolen time were tested only in the simulation and with synthetic counters.

## 1,000 sessions (T35, open)

One further run, at 2,500 writes/s on a busy machine, captured 244 sessions in the 1.7 s of the hold and closed 756, and clients waited 18 s. A session's first capture costs about 7 ms there, against 0.5 ms for a prepared one,
and the successor then has to log all of them in. It also kept the closed sessions' connection slots, and so refused their reconnections for 3 s; that is fixed. What is left needs the captures and the logins before the hold,
or no capture of a session that has provably changed no state.

## A crowded successor

On four separate hosts, each 55% busy, two lost 25% to 40% of their time to the hypervisor. Their moves put 20 of 32 primaries on one host, which saturated, and nothing left it when the others recovered.
A successor needed only as many free cores as the primary used, in one probe of 0.4 s, and each source counted only its own moves.

- A successor now keeps 30% of its cores free in the lowest of three probes. Moves under way count once for each host that is slow. For callers that wait 0.5 s, a quarter free before the move suffices, or a large primary could never leave.
- A host with under a fifth of its cores free for eight probes gives delayed primaries to such a peer, without force and without being called slow. A primary with over a third of the host's load stays, since its overload would follow it.
  The gap between 20% and 30% keeps a primary from returning. Nothing moves for balance alone.

The first rule ran only in the simulation, and in two runs of the slow host above (64 sessions, 2,500 writes/s), whose primary left after 3.4 s against 3.1 s before. For the second, six databases at 2,000 writes/s had their primaries on one of three hosts
of one core each. In one run four primaries left, and the worst wait of a second fell from 2.1 s to between 28 and 114 ms. Without the rule, in one run, none left, and that wait ended at 1.1 s, growing.
The host was called slow 4 s after those moves. The likely cause is that the restarts of its former primaries count as other programs.

## Moves that never ended

On 182 hosts, many of which lost 30% to 60% of their time to the hypervisor now and then, primaries moved 1,564 times in 19 minutes, even without load, and 130 handoffs were declined for that. The backoff was each host's own,
so a primary's new host knew nothing of its last move, and a wait of 20 ms justified one.

- Every replica now counts the resource's new epochs. After each, the primary stays for 5 minutes, doubling to 40. One minute doubling would still have allowed five moves in that run, whose median was four.
- Stolen time has to last for a minute.
- A wait of 1 s overrides both, so a move that the 5 s need only begins later.

An agent does not know that its batch's command is running before its own handoff begins, so a move can still decline one. The large run was not repeated for this entry.

With a target that turned slow after its release (64 sessions, 2,500 writes/s, two runs each), the primary left after 3.8 and 4.3 s and clients waited 4.0 and 5.0 s. Before this section and the last, those figures were 3.7 and 3.8 s, and 3.8 and 4.7 s.
