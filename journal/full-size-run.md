# The second run at full size

## The questions, written before the run

One machine has 32 cores, and the target load needs about 700. Only separate machines can answer these:

1. At 1,800 services, 320 databases and 60,000 requests/s, with the default analysis, four calls for each read, 1% checkouts and copies that load the link,
   do the promises hold through power losses, a slow host, a killed control leader and a link cut? The first run had 31 stalls over 5 s, and the gate's sessions,
   the cutover's control and the proxy's limits have been rebuilt since. None of them has met a real power loss.
2. Does the highest rate grow with the machines? That needs the same ramp at two sizes.
3. Does a takeover of 320 databases end within 30 s? One machine holds about ten.

A tenth comes first. It gives the cores for each request, and so the smallest number of hosts for the full size.

## The answers

1. P1 to P3 held: 0 wrong answers in 41.8 million requests and 4.7 million probes. P4 did not, by far, and no batch moved at 60,000 requests/s.
   The table is [below](#the-figures).
2. Not answered. The tenth reached 9,000 requests/s without an error, with its batches at different sites. The ramp at full size was given up for lack of time.
3. No: 318 databases opened within 12 s of the command's start, and two after 35 and 41 s. The one that was traced had two of its three replicas on starved hosts, and needed three elections.

The result is worse than the first run's (median stall 267 ms, 31 over 5 s), and the two cannot be compared: this one had twice the calls for a read, four times the checkouts,
batches twice as large, and far more steal time. Which part is due to the code is **not known**, since cc449ca was not run on the same hosts. The moves off slow hosts, which are new, did harm (below).

## The hosts

Steal time came and went within seconds. In one sample at the full rate, 30 of north's 91 hosts had 25% or more, and 9 had over 50%. A test that saturates all cores showed at most 5% on
18 of 23 hosts; one of those had 50% a minute later at a light load. So it is mostly the delay of waking an idle virtual core, and screening the hosts beforehand is useless.
A TCP connect within a site took 10 ms under load, and an empty statement through a proxy 4 to 60 ms.

## The tenth

| Attempt | Commit | Course |
|---|---|---|
| 4 data hosts a site | 2642a147 | A host with 45% steal copied at 1 Mbit/s over an idle link, and blocked the adoption. It was replaced. |
| Again | 2642a147 | Two hosts were slow, so 20 of 32 primaries moved to one other, which saturated. Checkouts timed out before any command. |
| 6 data hosts | 04d39793 | Ran to the end. The link cut failed the analysis at 20%, as it should. The first cutover held each gate for 0.4 to 0.7 s; then four of ridge's six hosts had 39 to 54% steal, and the probes' queues grew to 20 s. The second cutover of that batch was interrupted by the operator's script, and its stalls are not counted. |

## The full size, at e615aab9

| Minute | Event |
|---|---|
| 0 to 9 | The adoption, 48 at a time. A copy spent about 40 s on its 1,300 small files, and two hosts held up the last 20 databases for 3 minutes. `max_concurrent_copies` went from 10 to 48. |
| 9 | The load began, late: the benchmark's DNS server could not return the 34 instances of three services, which were then listed in the inventory. All but a few copies had ended, so seeding hardly overlapped the load. |
| 12 | `onboard --all --concurrency 64` failed for 66 resources with "no quorum", and passed with 10 |
| 13 | The plan. Link cut, power loss, killed leader and slow host within 40 s; the analysis at 5% failed twice, and then passed, as did 20%. |
| 17 | Two cutovers of 156 resources at 60,000 requests/s. 142 databases moved each time, a few aborted, and all were brought back. |
| 18 | At 30,000 requests/s, without the analysis: the first batch moved at once, and the checkout's at the fourth attempt. Its rollback took 10.9 s. |
| 23 to 25 | Six more attempts to move it failed, five of them at 15,000 requests/s. Without load, it moved at the third. |
| 28 | The takeover |

The report also counts 16 `rollback_exceeded`. They are the generators of the other two rates, which did not run at the time of the rollback.
Four hosts' disks of 8 GiB ran short, and their agents removed 246 old WAL segments.

## What it found

| Finding | Change |
|---|---|
| A slow host's own delay counts as the link's queue, so its copies fall to 1 Mbit/s and occupy a slot | The leader compares the agents' delays, and such a host keeps half of its share (cedaa2ee). Unit tests only. |
| Moves off slow hosts crowded one host | A successor needs headroom, and a crowded host sheds primaries (204b013d). The full size had this. |
| 1,564 moves off slow hosts in 19 minutes, a median of 4 for each database. 3 to 16 resources were unwritable at any time, and 130 handoffs found no writable primary. | After any new epoch a primary stays for 5 minutes, doubling to 40, and steal time must last a minute; a wait of 1 s overrides both (6b0ea17f). Simulation only. |
| No election logged its cause | It does. At full size all 130 such lines named a lapsed lease. |
| H123: a POST failed with EOF without any fault. By reading, the proxy closed an unused pooled connection after the 10 s for a request's head. | Such a connection is idle |
| H125: a batch was rolled back when north returned, for a fallback that had lasted 14 s a minute earlier. The probable cause is that no call is reported while the link is down, so the first report afterwards judged the old period. | A gap of 20 s voids the period. Unit test only. |
| D89: concurrent actions all conflicted on the audit log's head | One compare-and-swap for all that wait |
| One journal commit for nearly each small file of a copy | Writeback starts at the close: 11 commits for 1,000 files, not 140 (3302a251) |
| The Redis client wrote its own lines to the agent's log | Disabled |
| One declined resource undoes a cutover of 133. "The sessions' state has not reached the other site" ended 7 of the checkout batch's 12 attempts; in all four cases that were traced, the target was one and the same host, which prepared no connection in 10 s although it was only at times called slow. | Open. A repeat within the command would not have helped; the handoff should choose another target replica after such a timeout. Smaller batches limit the damage. |
| At 300 checkouts/s, whose transactions overlapped on slow hosts, the checkout's database found no gap for its return | Open (D57 is related) |
| For 10 s after the takeover, 5,330 logins to 7 or more databases were refused, because slots were kept for sessions that had moved | Open, not analyzed |

## What was wrong with the method

- The rehearsal could not show the DNS limit or the audit log's conflict, and its slow adoption should have been fixed before the full size: it took a third of the time.
- Three batches were chosen to save time. They made every cutover depend on nearly every host.
- The probe still cannot tell a hold from a slow host. It was left as it is, so both runs count as failed.

## The figures

| | A tenth | Full size | Goal |
|---|---|---|---|
| Services; databases; resources in a batch | 184; 32; 13 and 22 | 1,811; 320; 55 to 156 | |
| Data hosts; service hosts, at each site | 6; 4 | 54; 34 | |
| Requests/s while batches moved | 6,000 | Undone at 60,000; two moved at 30,000; the last two without load | 60,000 |
| Lost, doubled or stale answers | 0 in 5.0 million | 0 in 41.8 million | 0 |
| Failed requests away from a fault | **8,672** | **439,337** | 0 |
| Stall of a probe: median; p99 | **5.5 s; over 20 s** | **6.4 s; over 20 s** | 125 ms; 500 ms |
| Violations of P4's check; handoffs | **52**; 52 | **1,005**; 1,069 | 0 |
| Longest write request at the ingress around a handoff: median; p99 | 1.0; 9.6 s | 0.7; 11.5 s | |
| Rollback of routing, at the clients; of the pinned checkout | 71 ms; 1.2 s | 225 ms; **4.5 s** | 0.5 s; 3 s |
| Rollback of the batch's ownership | **11.8 s** | **10.9 s** | 3 s |
| Cores in proxies and agents for 10,000 requests/s, before the move | **20.5** | **16** | 5, at a lighter mix |
| Busiest control node | 0.3 cores, 208 MiB | **1.4 cores**, 482 MiB | 1 core, 1 GiB |
| Highest rate | 9,000 without an error, and 14,700 answered | 59,500 of 60,000 answered; not raised further | |
| Takeover, until a database's first write: median; p99; worst | | 4.7; 15.5; **43 s** | 30 s |

A probe sends 50 writes a second on two connections, so its queue grows whenever a write takes over 40 ms, with or without a handoff. On these hosts the mean request
took 290 to 440 ms before anything moved, and 1% failed. A cutover is undone if one of its resources cannot move, so with 130 databases on such hosts it took up to nine attempts.

**Faults.** Both runs had a power loss of a data host, a killed control leader and a link cut of 6 s, all during an analysis, which then rolled its batch back. The full size also had a host
slowed by busy loops. The tenth switched north off after the move, and served on without an error after the first second. The takeover followed a power loss of all of ridge at 30,000 requests/s.

**What was real.** Data and service hosts had 8 cores. Each database had three PostgreSQL 15.18 servers at each site, with fsync on and 16 MB segments. A power loss dropped unsynced writes.
The link had 9 ms RTT and 1 Gbit/s, or a tenth of that. The default analysis passed the first batch at 5% and 20% at the full rate in both runs, and at 100% at the tenth.

**What was not.** The other steps skipped the analysis. A database held 64 MiB, and seeding had all but ended before the first cutover. Traffic went through tunnels that used the hosts' cores.
The full size was never finalized or run without north.
