# Where a batch's time goes

## The questions, written before the runs

One machine has 32 cores, no delay within a site and no uneven hosts. Only separate machines can answer these:

1. With 130 databases in a batch at 60,000 requests/s, which phases does a cutover spend its time in, and why are the last members last?
2. Did the suspicion timeout and the proportional placement of [slow-hosts.md](slow-hosts.md) end the false failovers and the failed requests of 8fd8432b?
3. What do the changes that follow from the first answer gain, old against new, on the same hosts?

A tenth comes first, as the rehearsal of the new probe and of the scripts.

## Method

`bench/scale` with four calls for each read, 1% checkouts, databases of 8 MiB, three batches, `--skip-analysis` and no injected fault. PostgreSQL 15.18, fsync on.
The full size had 189 virtual machines: at each site 54 data hosts and 32 service hosts of 8 cores, and three control hosts. A tenth had 29. The link had 9 ms and 1 Gbit/s.
The hosts refuse `LimitNICE`, so the agents ran at their servers' priority. Traffic passes through tunnels that use the hosts' cores.

**The probe is new.** The old one added 100 writes/s to each database of a batch just before its cutover, and measured its own queue. Now each site writes to every database
every 200 ms throughout, and omits a write while both of its connections are busy. The databases of the other batches are the control. A model that did not write it
found two gaps, which are closed: holds too short for the probes are added up from the handoffs' results, and a gap of 5 s fails the run also outside a command.

**The limit.** From `hold` to the end, a handoff needs two round trips on the link, about eight within a site and a promotion: 80 ms on these hosts. The members of a batch
share nothing but the site stores, so its limit is one member's time without any wait for others. That is the sum of the phases' medians, 1.0 s here.

## Before: the full size at 73a6c4c9

One run, at 60,000 requests/s. **No answer was wrong, in 23.5 million requests.** Two of six cutovers moved their batch, in 14.4 and 14.7 s, which is 14 times the limit. One to
three members undid each of the other four, which took 20 to 39 s. The one rollback took 14.3 s. The run was stopped there, so the third batch did not move.

Milliseconds, for the first cutover, of 128 resources. "Ended" counts from the start of a member's handoff.

| Phase | Duration: 50% | 90% | Last | Ended: 50% | 90% | Last | Why the last was last |
|---|---|---|---|---|---|---|---|
| `preflight` | 198 | 589 | 1,366 | 198 | 589 | 1,366 | Not traced |
| `warm` | 111 | 417 | **7,461** | 365 | 1,084 | 8,132 | Its target's host lost a third of its time to the hypervisor |
| `checkpoint` | 15 | 36 | **5,048** | 388 | 1,169 | 8,181 | It waited for a standby's rewind, after a false failover |
| `rendezvous` | **7,929** | 8,674 | 10,131 | 8,310 | 9,251 | 10,364 | Waiting for the last `warm`, and then for a turn |
| `catch_up`, `arm` | 65, 51 | 151, 70 | 718, 469 | 8,438 | 9,338 | 10,422 | A source host with 70% steal time |
| `hold` | **270** | 305 | 981 | 8,718 | 9,617 | 10,683 | The same host |
| `seal`, `confirm` | 20, 52 | 45, 124 | 192, 288 | 8,793 | 9,672 | 10,715 | |
| `release`, `verdict` | 29, 33 | 61, 44 | 101, 113 | 8,875 | 9,716 | 10,761 | |
| `promote` | 119 | 301 | **2,742** | 9,030 | 9,909 | 11,799 | A target host with 58% steal time |
| From `hold` to the end | **552** | 806 | 3,286 | | | | |

The command took 2.6 s longer than its last member. In the rollback, half had ended after 1.9 s and 90% after 3.4 s, and the last after 13.7 s, of which 12.0 s were one `warm`.

| Hosts, during the moves | User code | Kernel | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|
| Data | 10% | 21% | 2% | 19% | **48%** |
| Services | 15% | 24% | 0% | 16% | 45% |
| Control | 12% | 14% | 0% | 13% | 62% |

Up to the 90%, a member spent 88% of its time in `rendezvous`, waiting for one other. Before the move, proxies and agents used 19.3 cores for 10,000 requests/s.

| Longest probe around a cutover or rollback | Median | p99 | Worst |
|---|---|---|---|
| Databases that moved | 409 ms | 3.3 s | 6.0 s |
| Databases of other batches | 201 ms | 1.9 s | 4.0 s |

### The hosts' own share

**2.8% of the requests failed, and 1.9% already did in the minute before the first command.** That has two causes.

- Nine of north's 48 shared data hosts lost 34 to 70% of their time. A write took 200 to 440 ms on the worst, against 30 to 40 ms elsewhere, so its databases' pools overflowed.
  Of 54 moves off slow hosts, 14 held writes for 2.5 s and then gave up; the worst host kept some primaries for minutes.
- The benchmark's pools of 8 connections were too small for these latencies. The second busiest database had 2,200 requests/s and writes of 66 ms, which needs about 145 of its 152 connections.
  The checkout's median was 2.7 s, although its database answered a write in 37 ms. `pool_size` is now a setting.

The check of P4 counted 163 violations, most of them sums of gaps of 400 ms or more within a command. That sum reached 21 s for a database that moved, and 27 s for one that did not.
The longest single gap was 5.9 s. There were 12 elections, all of primaries that their standbys still heard, on three hosts. Seven came after only 1 s, which is what recent holds leave of the suspicion timeout.

### Adoption

`adopt --all` worked in the inventory's order, so at a tenth all concurrent copies left one host and shared its budget for background work. A copy of 39 MB took 1.5 s alone, and up to 35 s there.
Concurrent resources are now far apart in the inventory.

## After: the full size at bd30425c

The changes are in [batch-barrier.md](batch-barrier.md), [preparation-tail.md](preparation-tail.md), [hold-to-promotion.md](hold-to-promotion.md), [fleet-wake-ups.md](fleet-wake-ups.md) and
[client-delay.md](client-delay.md). One run, with the same estate and load. **It had other hosts, with less steal time, and its plan had batches of 101, 135 and 108 resources,** so the two runs do not show the changes' gain. The next section does.

**Every batch moved at its first command, and the checkout's returned.** No answer was wrong, in 21.2 million requests, and no check of P4 failed. There was no election.

| | Before | After | Limit | Goal |
|---|---|---|---|---|
| Cutovers that moved their batch | 2 of 6 | 4 of 4 | | |
| A cutover | 14.4, 14.7 s | **7.8, 7.7, 9.8, 5.3 s** | 1.0 s | 2.5 s |
| The rollback | 14.3 s | **6.5 s** | 1.0 s | 2 s |
| From `hold` to the end, in cutovers: median; last | 599 ms; 3.6 s | **487 ms; 1.8 s** | 80 ms | 160 ms; 500 ms |
| The last `warm` of a cutover | 13.4 s | **3.2 s** | | 2 s |
| Longest probe of a database that moved: median; worst | 409 ms; 6.0 s | 229 ms; 1.7 s | | |
| The same in other batches | 201 ms; 4.0 s | 85 ms; 1.6 s | | |
| Failed requests during the moves | 2.8% of the run's | **0.17%** | | 0.01% |
| Cores in proxies and agents for 10,000 requests/s | 19.3 | **15.1** | about 6 | 10 |
| Adoption | 191 s | 118 s | | |

The first cutover, of 101 resources, in milliseconds. `catch_up` now runs before and after `rendezvous`.

| Phase | Duration: 50% | 90% | Last | Ended: 50% | 90% | Last | Why the last was last |
|---|---|---|---|---|---|---|---|
| `preflight` | 90 | 174 | 310 | 90 | 174 | 310 | |
| `warm` | 67 | 261 | **3,178** | 170 | 445 | 3,336 | More work: the logins of the busiest database, by reading |
| `checkpoint` | 15 | 33 | 123 | 188 | 464 | 3,349 | |
| `rendezvous` | **3,384** | 3,545 | 3,993 | 3,641 | 3,728 | 4,244 | Waiting for that one `warm` |
| `catch_up`, `arm` | 144, 35 | 341, 85 | 2,133, 456 | 3,763 | 3,881 | 5,386 | One source host, which its agent had found slow |
| `hold` | **265** | 296 | 1,091 | 4,010 | 4,129 | 5,678 | The same host |
| `seal`, `confirm` | 16, 37 | 34, 61 | 116, 127 | 4,074 | 4,202 | 5,738 | |
| `release`, `verdict` | 27, 26 | 66, 41 | 75, 104 | 4,148 | 4,313 | 5,775 | |
| `promote` | 74 | 220 | 1,156 | 4,226 | 4,640 | 5,864 | A target host with 37% steal time |
| From `hold` to the end | **482** | 792 | 1,619 | | | | |

| Hosts, during the moves | User code | Kernel | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|
| Data | 10% | 21% | 2% | 11% | **58%** |
| Services | 14% | 24% | 0% | 10% | 52% |
| Control | 9% | 13% | 0% | 8% | 70% |

`hold` had not changed, although it had at a tenth. At full size the plan's hold groups spanned nearly whole batches. That was fixed afterwards, and **the fix has run only at a tenth.**

### The highest rate

After the last move, further generators raised the rate from 60,000 to 120,000 requests/s in 70 s, with every resource at one site. No answer was wrong, and no primary changed.

| Offered, requests/s | 65,000 | 73,000 | 81,000 | 90,000 | 104,000 | 120,000 |
|---|---|---|---|---|---|---|
| Failed, in that second | 0.03% | 0.2% | 0.7% | 3.3% | 1.6% | 5.5% |
| Mean latency, ms | 149 | 247 | 395 | 669 | 820 | 1,090 |

Busy cores rose only from 490 to 590 of 1,400, since wake-ups are shared at a higher rate. The logged errors were mostly services' timeouts and generators' limits of open requests, which fits full pools. Ten seconds after the ramp, 0.1% failed.

## Old against new, at a tenth

Seven runs on the same 29 machines, in the order 8fd8432b, 73a6c4c9, new, and then 8fd8432b and new twice more. "New" is bd30425c with the fix of the hold groups and the repeated rendezvous after a change of the target.
Each has four cutovers and one rollback, of 8 to 15 resources. No answer was wrong in any run, and there was no election.

| Each run | 8fd8432b | 73a6c4c9 | New | Goal |
|---|---|---|---|---|
| Steal time of the data hosts during the moves, % | 10, 4, 6 | 4 | 4, 7, **13** | |
| `hold` in cutovers: median, ms | 124, 184, 93 | 94 | **9, 9, 13** | |
| From `hold` to the end: median, ms | 295, 384, 271 | 288 | **209, 140, 168** | 160 |
| The same: last, ms | 1,576, 738, 666 | 616 | 408, 424, 1,018 | 500 |
| The last `warm` of a cutover, s | 20.7, 0.4, 0.8 | 0.4 | 0.3, 0.2, 1.5 | 2 |
| The fastest cutover, s | 2.6, 2.1, 3.3 | 2.5 | 1.9, 1.8, 2.6 | 2.5 |
| The slowest, s | 24.4, 3.9, 4.9 | 4.1 | 2.2, **9.8**, **14.3 (undone)** | 2.5 |
| The rollback, s | 2.4, 3.2, 2.7 | 1.7 | 1.9, 2.4, **5.8** | 2 |
| Longest write at the ingress around a handoff, s | 4.9, 0.7, 4.4 | 0.8 | 0.7, 0.5, **10.8** | 2 |
| Failed requests during the moves, % | 4.4, 0, 0.05 | 0 | 0, 0, **1.6** | 0.01 |
| Cores in proxies and agents for 10,000 requests/s | 21.3, 20.9, 21.4 | 23.5 | **17.8, 17.8, 18.8** | 10 |

The typical handoff and the CPU time are better in every pair. **The tail is not shown to be better:** each version had one bad run, and the hosts changed from minute to minute.

- The second new run had three false declines of one database (T60).
- In the third, one source host lost 57% of its time, and requests already failed before the first command. Two of its databases did not drain, so the first cutover was undone; its repetition moved the batch.
  The check of P4 failed for three databases, whose gaps added up to 5.6 to 11.7 s, against 8.9 s for one that did not move. The longest single gap was 2.6 s. The check of the rollback failed too: the source site
  confirmed no checkout that began after the last one at the target, before the next command ([H179](bugs/H179-a-slow-host-gave-its-primaries-to-a-slower-one.md)).

After that run, the rate rose from 6,000 to 18,000 requests/s in 60 s. None failed up to 13,000, which is 2.2 times the nominal rate, against 1.1 times at full size. At 15,000, a third failed for some seconds, and calls fell back to the other site.
So the highest rate does not grow with the machines. The estate's busiest database grows with the rate, and a larger cluster always has a starved host.

Adoption took 14 to 48 s with the new order and 20 to 38 s at 8fd8432b, which has the old one, so **its gain is not shown.** The 129 s at 73a6c4c9 also had the new order.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| A cutover of 130 in 2.5 s | Every member waits for the busiest database's logins at its target. They should be done during the earlier stages, which fails on a busy server. | `warm`: 90% in 0.3 s, the last in 1.2 to 3.2 s |
| The same | The drift check and the wait for the backlog's measurement, during which no write is held | A command took 1.9 to 3.9 s longer than its last member |
| A rollback in 2 s | The same logins, since the former primary restarts without sessions | 90% had ended after 2.2 s, and the last after 5.8 s |
| 160 ms from `hold` to the end | Twelve round trips within a site and two on the link. At full size, 130 handoffs also share the site stores. | 140 to 209 ms at a tenth. `confirm` and `release` took 81 and 99 ms with 135 members, and 37 and 27 ms with 101. |
| 500 ms for the last, and 0.01% failed | A starved source: only it can drain and read its sessions, and a move off it needs the same | The last members above; T35 |
| 10 cores | System calls for each message, and each replica's fixed cost | [fleet-wake-ups.md](fleet-wake-ups.md) |

**Not tried:** faults at full size, the default analysis, one batch of all databases on separate machines, and 1,000 proxies.

## One quiet machine

8fd8432b and 7ecb1781, alternately on 32 idle cores. The host delayed the first run of reads and the third run of stalls at 8fd8432b, and one command failed in the latter.

| Each run | 8fd8432b | 7ecb1781 |
|---|---|---|
| `bench/stall -handoffs 8 -window 1.5s`: median stall, ms | 94, 84, 93 | 87, 81, 80 |
| The same: worst, ms | 194, 89, 586 | 96, 86, 123 |
| `bench/database`: pgbench reads, thousands a second | 48, 77, 78 | 70, 70, 74 |
| The same: TPC-B | 3.2, 3.6, 3.8 | 3.8, 3.7, 3.8 |

The stall is no worse. **The highest rate of reads is probably 5 to 10% lower,** which fits the event loops' later growth. `make bench`, whose median stall was 73 ms, was not run.

## Faults on separate machines

Question: do the 5 s of a cutover hold through a power loss, a killed control leader and a slow host, now that a lapsed lease starts no election and a batch retries a member alone?
One machine cannot cut the power of one host, or give it cores and a disk of its own. A tenth of the size is the smallest estate with several databases of a batch on each host.

One run of 229648ab, with five rollbacks of the checkout's batch, on the 29 machines of the runs above. The hosts lost 13 to 22% of their time, and the worst 45% during the moves. Faults fell at fixed times, not at a phase.

| Fault | When | Longest probe | Elections |
|---|---|---|---|
| Power loss of a data host at north, 8 s | At the end of a cutover | 2.2 s | 3 |
| North's control leader killed | During a rollback, which ended in 3.0 s | 0.4 s | 0 |
| 32 busy loops on a data host at ridge, 35 s | Through a rollback and a cutover | **5.4 s** | 7, all of primaries that were still heard |
| Power loss of a data host at ridge, 8 s | Between a cutover and its rollback | 2.5 s | 5 |

All 8 cutovers and 5 rollbacks were done at the first try, in 2.5 to 5.7 s. No answer was wrong in 2.3 million requests, and no database went over 4.1 s without an acknowledged write. So the answer is yes for the cutovers,
at a tenth and in one run. A probe on the slow host still waited over 5 s (T38).

During the moves 2,516 of 1,145,247 requests failed, 27 of them away from a fault. **28,553 failed before the first fault,** during the adoption, when hosts lost up to 66%.
Most were of one database whose pools were too small for such hosts (bugs/T36). The agents still could not raise their priority.

An earlier run on the same machines ended before its faults began, by a mistake in its script. Its 8 cutovers and 5 rollbacks were done too, with no wrong answer in 2.5 million requests.

## Faults at full size

Question: does that answer hold with 100 to 135 resources in a batch at 60,000 requests/s, and has the checkout's p99 of 10 s (T36) gone? Both depend on the slowest of 172 hosts, and on site stores that
130 handoffs share, so a tenth cannot show them. The workload is that of the earlier run at full size, with its pools of 8.

Both runs had three rollbacks of the checkout's batch, and the same four faults at the same times after the plan: a power loss at north (30 s), north's control leader killed (72 s),
32 busy loops on a data host at ridge (105 to 140 s), and a power loss at ridge (165 s). [scale.md](../docs/design/scale.md) has their figures. **The answer is no, twice.** No answer was wrong in 63 million requests.

| | c19a5896 | fdc17b39, on other machines |
|---|---|---|
| Stolen during the moves: data hosts; service hosts | 8%; 10% | 13%; 17%, and several service hosts over 40% throughout |
| Data hosts during the moves: user; kernel; disk; idle | 10%; 22%; 4%; 56% | 10%; 21%; 4%; 52% |
| Control hosts | 2 cores, by my mistake; the sizing says 4 | 4 cores, of which 18% were stolen |
| The cutover with the power loss | Undone, and the undo left two databases behind | Undone, for a failover of 3.5 s |
| Other cutovers | 6 of 6 | 6 of 7 |
| Violations of P4 | 1: a move off a slow host followed the undo (T68, fixed) | 11, the worst on one starved host (T71, open) |
| Elections | 13 | 25 |
| Failed requests during the moves | 75,311 of 12.4 million | 240,273 of 18.1 million, and 2.0% before the first command |

Milliseconds over all handoffs of the cutovers: 50%, 90% and the last.

| Phase | c19a5896 | fdc17b39 |
|---|---|---|
| `warm` | 51; 253; 3,563 | 54; 554; 6,684 |
| `rendezvous`, in which no write is held | 2,182; 5,166; 6,557 | 5,010; 8,034; 9,193 |
| `arm` | 110; 346; 1,537 | 153; 547; 1,772 |
| `hold` | 10; 34; 455 | 11; 40; 1,026 |
| `confirm` | 173; 386; 1,583 | 132; 308; 1,422 |
| `release` | 105; 323; 803 | 84; 265; 729 |
| `promote` | 335; 691; 1,764 | 195; 421; 1,798 |
| From `hold` to the end, whose limit is 80 | 799; 1,372; 2,540 | 580; 960; 2,116 |

**The shorter hold gained nothing at this size.** `hold` fell from 260 to 10 ms since the run without faults, whose median was 487 ms. But the members now reach the site stores together, and `confirm`, `release` and `promote`
took two to four times as long. Batching the members' store writes is the next thing to try.

**The checkout.** In the first run, a quarter of the checkouts timed out after its first cutover, which led to [H188](bugs/H188-balancer-prefers-stuck-instance.md). Its other slow periods followed the database's host:
a median of 0.2 s on one without stolen time, and 3 s on one that lost a tenth. In the second run, that median was about 2.5 s from the start, so that run neither confirms nor refutes H188's fix.

### Did the changes between the two runs do harm?

The second run's proxies ejected instances 28,000 times for dial timeouts, against none in the first. Most involved five service hosts. H191's fix closes more connections, but in a
simulation of one pool with stalls it at most doubled the dials. Only a comparison on the same hosts can tell, so both versions ran at a tenth, alternately, with 20 busy loops on one service host
of each site and on one data host at ridge.

| Two runs each | c19a5896 | 945840e9 |
|---|---|---|
| Failed requests | 0, 0 | 8, 0 |
| Ejections for dial timeouts | 0, 0 | 0, 0 |
| Writes held: median, ms | 182, 179 | 195, 181 |
| Longest write at the ingress, s | 1.1, 2.0 | 4.7, 1.8 |

That shows no harm of that size, but busy loops are milder than stolen time, and two runs prove little.

## A tenth against cc449ca

Question: does this version still fail more requests than cc449ca, as 8fd8432b did? Both ran under the same `bench/scale`, alternately on the same 29 machines, with two rollbacks and no fault.

| Each run | cc449ca | 1f9c1924 | Target |
|---|---|---|---|
| Stolen on data hosts, % | 14, 16, 11 | 16, 7, 11 | |
| Failed requests during the moves, of 0.5 to 0.7 million | 0, 13, 0 | 0, 0, 0 | 0.01% |
| Failed during the adoption | 0, 0, 0 | 18, 0, 9 | |
| Worst write at the ingress around a handoff, s | 1.3, 3.1, 0.8 | **2.1**, 1.4, 1.8 | 2 |
| Most of 32 primaries on one of six hosts | 6, 6, 6 | 8, 8, 8 | Its capacity's share |
| Elections; batches rolled back | 0; 0 | 0; 0 | 0; 0 |
| From `hold` to the end: median, ms | 401, 423, 250 | 224, 153, 155 | 160 |
| A cutover, s | 1.9 to 8.8 | 1.3 to 5.7 | 2.5 |
| A rollback, s | 1.6 to 3.9 | 1.1 to 2.9 | 2 |
| Cores for 10,000 requests/s | 15.2, 15.6, 14.9 | 14.1, 14.0, 14.5 | 10 |

It no longer does. But these hosts were better than those on which 8fd8432b failed 1.1 to 5.6%, and cc449ca failed next to nothing on them either. The logged failures of the first run's adoption are calls to a cache that had no server yet.
The placement weights primaries by their WAL and hosts by their capacity, so their counts differ; the shares themselves were not recorded.
