# A cutover near the capacity (T3, C5)

## Problem

At 80% of the capacity, cc449ca's preparation alone made clients wait for 5.4 s in one of three runs on 4 cores a host, and for 89 s on 2 cores a site. Nothing declined
a cutover whose clients were behind, and nothing left a target that did not drain. [client-delay.md](client-delay.md) has the measure that this uses.

## Design

| Step | Control |
|---|---|
| Before any work | Declined if the clients are 2.5 s behind or saturated for 3 s. A smaller backlog gets 8 s to drain. |
| Preparation | Each capture waits, for up to 0.5 s, while a quarter of the requests take twice their usual time. An unchanged session is captured once, not every 2 s. |
| Prediction | Gains a term for the statements that sessions plan again. The first drain gets 0.25 ms more for each active session. |
| After the promotion | The log is reread in a twentieth of the time. The command follows the backlog for up to 30 s, and undoes the cutover if it diverges. |

A fixed share of 3% for the preparation was rejected on paper: 1,000 sessions would take about a minute on an idle host too. Its cost was therefore not measured as a share,
and each pacing's own gain was not isolated. Moving to another replica is left to the host health model, so that there is one mover within a site.

## The undo

The delay of **answered** requests has to rise in two steps without falling, and to project beyond 5 s. An outage makes one step. One client at 2 writes/s, with a target that
takes 1.5 s for each, waited at most 4.56 s, and 4.44 s was reported.

The first version made things worse. With 1,000 sessions of 20 statements on 2 cores, the target fell behind while it planned them again. The undo then prepared for 13 s and paid
the same refill, which raised the wait from about 11 s to 17.5 s. A target now gets a warm-up of four times its predicted refill. The prediction declines that case. On a host that
both sites share and that is overloaded, the undo waits until the limit has been passed.

## Results

`bench/peak` ran on one 32-core machine with 4 cores for each agent and its server, PostgreSQL 15, fsync on, one disk, and 9 ms between the sites. Each row's load is a share of the capacity that its own
run measured, which the admission queue has raised. Times are in ms, with one figure for each run.

| Build | Sessions, shape | Load, writes/s | Outcome | Clients | Reported | Predicted |
|---|---|---|---|---|---|---|
| cc449ca | 1,000 | 80%: 3,600; 4,500; 4,100 | moved; declined; moved | 1,101; **5,431**; 1,697 | 1,303; 2,526; 1,887 | 265; none; 316 |
| 8ea3386 | 1,000 | 80%: 5,650; 5,350; 5,640 | **declined** | 1,062; 1,336; 1,120 | 486; 405; 485 | 4,997; 5,248; 5,162 |
| 8ea3386, forced to move | 1,000 | 80%: 4,950; 5,440 | moved | 5,197; 5,112 | 4,517; 4,608 | |
| 5c0383f, before the queue | 1,000 | 50%: 2,780; 80%: 3,340 | moved | 1,553; 1,903 | 1,320; 1,635 | 1,871; 1,855 |
| 5c0383f | 1,000, 20 statements each | 80%: 3,660 | declined | 381 | 375 | 4,460 |
| 5c0383f | 200 | 80%: 4,830 | moved | 858 | 855 | 881 |
| 5c0383f | 200 | 95%: 4,620 | declined | 200 | 57 | 2,868 |
| 8ea3386 | 200, four hot rows; its rollback | 80%: 1,670 | moved | 618; 1,230 | 521; 1,099 | 396; 510 |
| 8ea3386 | 200, connections of 5 s | 80%: 5,750 | moved | **2,997**, growing | **937** | 1,228 |
| 8ea3386 | 200 | 120% | **moved** | **7,936** | **448** | 2,256 |

**The goal of moving within 1 s at 80% with 1,000 sessions is missed.** The decline is right, since the forced runs took the predicted 5 s. A promotion of PostgreSQL 15 discards every
session's caches, which costs about 3.7 s of CPU time for 1,000 sessions, or 0.9 s on 4 cores, and a fifth of the capacity then drains that slowly. Only fewer server processes, or caches
that outlast the promotion, would change that. The term for replanning is also applied to PostgreSQL 18, which was not measured.

The last two rows were T30 again. A trace showed that a saturated gate measures pauses of 8 ms at the median and 30 ms at the 99th percentile, in round trips of 55 ms. Each one that
passed for a real pause lowered the usual pause, until the sessions looked like closed loops. While most pauses are short, one of under 3/4 of the previous wait now counts as short too. The
benchmark also gained a lead-in at 60%, since clients that are overloaded from their first request on cannot be told from a closed loop.

That was enough on 2 cores, where 120% was declined in two runs, but not here. These are single runs of dda1e5f:

| Sessions, shape | Load, writes/s | Outcome | Clients | Reported | Predicted |
|---|---|---|---|---|---|
| 1,000 | 60%: 4,530 | **declined** | 522 | 278 | 4,465 |
| 200, closed loop | 60% | moved | 261 | 194 | 396 |
| 200, connections of 5 s | 70%: 3,980 | moved | 1,114 | 734 | 676 |
| 200 | 80%: 5,270 | moved | 1,393 | **490** | 1,076 |
| 200 | 95%: 6,460 | moved | 3,756 | **538** | 1,507 |
| 200 | 120% | **moved**, with a warning | **8,993** | **665** | 1,600 |

The tolerance was then raised to three times the previous wait, and at most 50 ms. In one run each, 120% was declined before any work (3,694 ms at the clients, 124 reported), and 90% moved
(3,195 ms, **996** reported).

## Moving at 80% with 1,000 sessions

**The forecast.** With the meter mended ([client-delay.md](client-delay.md)), forced cutovers at 60% to 80% took 1.4 to 3.0 s where 4.4 to 11.4 s were predicted. The guess above, that busy cores say too little, was mostly wrong: the
source was 67% to 77% busy. Later samples counted the preparation's own load at both hosts, the target's replay was counted although it ends, and the processors' speed was measured once, under load. The forecast now keeps its
lowest sample, and uses the measured 2.4 ms for a first request and 0.4 ms for a plan (0.5 ms and nothing from PostgreSQL 18 on). A bound by the highest throughput seen was not needed.

**The drain.** The worst wait was 3 to 4 times the median. A request that follows its reply at once overtakes others, so that a client's queue is served in one go, but "at once" meant 30 ms from the server's reply. On a busy host
a part of them missed that, and each miss waited through the whole backlog again. The longest wait in a simulation with 500 sessions, at 60%, 80% and 90%, in ms:

| Policy | Longest wait |
|---|---|
| No overtaking | 1,238; 2,783; 3,587 |
| Within 30 ms, where replies take 14 to 42 ms | 1,396; **3,468**; **4,268** |
| Follow-ups recognized, as the meter now does | 820; 1,374; 1,816 |
| And served without interruption | 727; 1,191; 1,689 |

The last policy doubled the wait with 100 sessions, which need many round trips to catch up. It applies only where the interval is five round trips or more. Ordering by the estimated due time was no better than no overtaking
with 1,000 sessions. No policy came below about twice the mean deficit, so **1 s needs a deficit of 0.5 s**, which PostgreSQL 15's refill of 1,000 sessions on four cores alone exceeds.

## After the command (T3, C5)

The new primary follows the backlog for 10 minutes, and the control plane polls the resources of the commands that finished in that time, so nothing new is stored. A return needs evidence against the site: the primary answers
less than the source did. A tester's job that locked a table every 0.5 s reversed a good cutover in the first version. Lock waits of half the sessions, or long queries on a saturated host, now explain a backlog for 10 s, so a slow
target with hot rows only fires the alert. A lone session with a few requests of history is still left late or never (`TestKnownBugABacklogGrowsAfterTheReleaseToASlowTarget`).

## Ordinary sessions beside an overload (T33)

`peak/advance/overloaded_cpu` on five cores of a busy machine, one run each. The figure is the worst sum of one session's waits.

| Change | Advance | Rollback |
|---|---|---|
| Expensive requests take turns; these take 110 ms, so that does not apply | 15.7 s | 8.4 s |
| Quick sessions pass costly ones in the queue | 13.5 s | 10.0 s |
| A quarter of the limit while the requests only compute | 7.1 s | 9.7 s |
| No latency probe then, no overtaking for closed loops, and pauses of 200 ms in the preparation | 4.2 s | 3.6 s |

The queue was the wrong guess. With 16 runnable processes for each core, each step of a commit waited for a processor, and the preparation took 32 s. `peak/advance/slow_host@target` passed with 1.2 s.

## Sweep

`bench/peak` on a 32-core virtual machine, with PostgreSQL 15, fsync on, one disk and a window of 5 s. Times are in ms, and each figure is one run.

**Forced to move, on a quiet machine,** before the changes to the forecast and for T33. Each agent had four cores; in the rows marked "shared" each site had four, and two labs ran at once.

| Sessions | Load, of the measured capacity | Clients | Reported |
|---|---|---|---|
| 1,000 | 60% of 6,876; 80% of 6,027 | 1,364; 1,839 | 1,932; 2,334 |
| 1,000, shared | 60% of 4,955; 80% of 4,132 | 2,981; 2,137 | 2,759; 2,311 |
| 200 | 80% of 6,683; 95% of 5,062 | 1,342; 659 | 1,451; **247** |
| 200, shared | 80% of 5,699; 95% of 4,095 | 2,301; 741 | 3,736; 397 |

The second capacity of a run was always 12% to 28% lower than the first, so its loads are lighter than they read.

**cc449ca against 0f3523ec, alternately and unforced.** Three labs ran at once, with four cores a site, and the hypervisor withheld 12 to 165 core-seconds a run, so the capacity moved within a run. A run was stopped after 66 s.

| Sessions, load | cc449ca: outcome, clients, reported | 0f3523ec |
|---|---|---|
| 200, 50% | moved, 613, 470 | moved, 563, 484 |
| 200, 80%, four hot rows | moved, 898, 380 | moved, 623, 437 |
| 200, 80%, connections of 5 s | moved, 3,022, 1,408 | moved, 1,653, **650** |
| 200, 95% | moved, 13,579, 1,371 | **stopped**, with a write unanswered for 8.1 s |
| 200, 120% | moved, 6,361, 551 | **moved**, 4,361, **1,037** |
| 1,000, 80% | stopped | **declined** in the preparation, **5,116**, 1,986 |
| 1,000, 80% | moved, 1,180, 1,170 | **stopped** |
| 1,000, 80% | declined, 2,802, 2,558 | **declined** for a prediction of 2,598; 807, 569 |
| A dry run beside a closed loop at the capacity: its goodput, against the 5 s after it | 102% | **79%** |

The new build measured a higher capacity in every pair, by 2% to 41%, and so ran at a higher rate. **None of its three unforced runs with 1,000 sessions is known to have moved,** so the goal is not shown, and neither are
5 s at 95% and a preparation within 3%. A dry run's inspection pauses for only 40 ms a session, which is the first thing to change. The sweep needs repeating with one lab at a time on a quiet machine.

## Pacing the captures by their cost

A session's first capture takes 3.7 to 4.8 ms of its server process, and a later one 0.4 ms. The pause before each depended on a deficit, which a closed loop never shows, and was the same for both.

While the server has a deficit or has lately been at its limit, the captures now get 3% of the cores. Each is charged twice its process's CPU time, for the agent and the shared queries; that ratio is an estimate. A pause is at most 0.5 s, so a round
takes at most 40 s. Idle cores were rejected as the signal: a light load on a host that others saturate would be slowed for nothing, and a server at its capacity left 10% to 27% of its cores idle. A rollback keeps its 40 ms.

On four cores the captures then took 45 to 103 ms a second of the server's processes, which is 1% to 3% of the cores, and twice that by the estimate. The bound of 40 s exceeds the 3% with 1,000 sessions. **The cost is time:** the preparation of 1,000 sessions at 80% takes 42 s,
where cc449ca took about 10 s, and that of 200 sessions 11 to 14 s. The captures just before a hold ran at 700 to 1,400 a second for as long as the prediction postponed it, and are now left out while the server is busy.

## Sweep on a quiet machine

One lab at a time on a 32-core virtual machine that ran nothing else, with four cores for each agent and its server, PostgreSQL 15, fsync on, one disk, and a window of 5 s. Times are in ms, and each figure is one run.

| Sessions, load | cc449ca: capacity; outcome, clients, reported | 77b5b6db |
|---|---|---|
| 200, 120% | 6,678; moved, 6,741, 363 | 7,782; declined before any work, 4,858 (3,434 before the command), 732 |
| 200, 95% | 7,067; moved, 3,775, 393 | 8,400; declined before any work, 1,673, 712 |
| 1,000, 80% | 5,538; declined in the preparation, 2,674, 2,512 | 7,631; **declined** for a prediction of 3,365; 1,253, 1,466 |

Before [the fix to the saturation](client-delay.md#a-saturation-that-did-not-last), with the pacing, both runs at 120% moved (20,064 and 10,550, reported as 1,946 and 1,243), and the one at 95% moved and was undone (7,857, reported as 6,010).
Two runs with 1,000 sessions at 80% were declined for 2,971 and 2,695. The capacity of 4 s is no constant: with no command at all, a load of 95% left clients 3.9 s behind in one run on five cores.

Further runs of the new build alone, on the same kind of machine:

| Sessions, load | Capacity | Outcome | Clients | Reported | Predicted |
|---|---|---|---|---|---|
| 200, 50%, after an earlier cutover | 6,655 | moved | 279 | 445 | 329 |
| 200, 80% | 7,472 | moved | 1,162 | 1,506 | 1,092 |
| 1,000, 60% | 7,569 | **declined**, after 46 s | 345 | 133 | 2,761 |
| 1,000, 80%, with the prediction ignored | 5,908 | moved | 2,662 | 3,614 | 3,050 |
| The same | 6,864 | declined in the preparation, for a saturation of 3 s | 1,647 | 1,873 | |

A dry run beside a closed loop of 200 sessions at the capacity took 12 and 13 s, and left 92% and 95% of the goodput of the 12 s after it. One run with a window of 5 s left 84%. **The 3% are not shown.** No control run has measured the noise of that ratio.

**The decline at 80% is right for a budget of 2.5 s, and that at 60% is probably wrong;** an earlier forced run at 60% took 1.4 s. The forecast asked for 4.5 cores at 60%, and for 4.4 to 4.7 at 80%. Busy cores hardly follow the load, probably since a busier server shares more
flushes and wakeups. The forecast needs the highest throughput that the source has reached, as in the drain of a short backlog. That bound, called unneeded above, is the next thing to build.

A lower cost of the promotion, 1.15 for 1.3, would have admitted some of these runs. It was not kept, since the forecast then admits a server at its capacity too, and understates an earlier measurement by a third.

## What was not merged

The refill of a cache and the deferral of long transactions still have their own rules ([admission-queue.md](admission-queue.md)), and the four detectors remain ([host-health.md](host-health.md)).
