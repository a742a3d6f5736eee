# The tail of a batch's preparation

**Problem.** Every member of a batch waits for the slowest one's `preflight` and `warm`. At full size, at 73a6c4c9, `warm` took 124 ms at the median, 1.7 s at 90% and 13 s for the last. `preflight` took 173 ms, 548 ms and 2.3 s.

## What they waited for

| Wait | Bound | Change |
|---|---|---|
| A saturated host ran one member's whole phase at a time, also while that waited for the other site | 0.5 s for each member, twice | A semaphore of two slots a core, around each login and each capture of an idle session |
| On a busy server, each capture paused and then queued behind all requests, six at a time | 0.5 s for each session | A handoff's captures have a credit of 250 ms of CPU time for each core. Beyond it they are paced as before, which [1,000 sessions near the capacity](cutover-at-peak.md#pacing-the-captures-by-their-cost) need. |
| The same six workers waited for the end of each transaction, and then for the login | 250 ms for each session | 32 sessions are in progress, of which six log in |
| Every session was captured again | | One without a request since its copy is skipped |
| Sessions were prepared on a timer of 5 s | | Within a second of the first stage or of a new target, and 2 s after a promotion |
| The source's profile preceded the five others, and all were awaited | 3 s | They run together. A batch waits for the standbys as long again as for the target, and at least 250 ms, unless the periodic check has a blocking finding. |
| The target's buffers | 2.5 s, or 1 s in a rollback | Until the handoff is 750 ms old. The pass goes on until the rendezvous ends. |
| A slow target | 10 s without progress, and then the same target again | Another replica, below |

These rows were measured only together.

## Another replica

Once `preflight`, `warm` or `catch_up` has lasted 0.5 s in a batch or a rollback, the source gives the three replicas of the other site the same work: a flush, some queries and a fork, three times.
If the target takes 400 ms, and three times as long as another, the source names that one in its request. The named replica appoints itself, and the source repeats its preparation within the same order.
The model already lets any replica appoint the follower's primary at any time.

| Option | Result |
|---|---|
| Decline after 2 s without progress, and let the batch repeat the member | Rejected on paper. A slow link or a slow source looks the same, and a site that is evenly slow would lose its prepared sessions twice. |
| Let the target's host health decide | In the traced case at full size, the host asked to yield only after 10 s, and a running handoff forbids that |
| The slow primary yields by itself | Rejected on paper: the move would wait for the slow host |
| One change for each order | Built first. By reading, large states on a slow link queue ahead of the target's trial, so each order would discard the work of the one before. An epoch now has one change in 2 minutes. |

## Measurements

Three databases with 42 sessions each, in a lab on four cores of a shared virtual machine, with PostgreSQL 15 on a tmpfs and 9 ms between the sites. The stages were 3 s apart, and the rollback came 5 s after the cutover.
The builds alternated, and each figure is the slowest member of one run, in seconds. No run lost a write or read a stale row.

| Scenario | Before (79204afd~2) | Without the waits (9e907398) | And another replica (79204afd) |
|---|---|---|---|
| Quiet cutover: `preflight` | 0.57, 0.58, 0.44 | 0.37, 0.43, 0.27 | 0.38, 0.44, 0.37 |
| Quiet cutover: `warm` | 0.11, 0.11, 0.06 | 0.10, 0.14, 0.17 | 0.10, 0.11, 0.16 |
| Its rollback: `warm` | 1.17, 1.44, 1.02 | 0.33, 0.14, 0.07 | 0.06, 0.12, 0.07 |
| One source saturated by 60 more sessions: `warm` | 6.7, 3.1, 6.4 | 1.4, 3.0, 2.3 | 2.7, 1.8, 1.9 |
| One target on a core with eight busy loops: the whole cutover | 13.7, 24.7, 19.6 | 20.5 (failed), 21.9, 15.2 | 4.7, 5.9, 7.1 |
| The same: the longest write | 3.9, 4.6, 2.4 | 4.0, 5.8, 4.3 | 0.2, 1.4, 1.0 |

With six databases the lab saturated its cores, and two runs of one scenario differed more than the builds did.

On 29 machines, in one run each and with other changes between them, the last `preflight` of a cutover went from 367 to 192 ms, and the last `warm` from 1,377 to 164 ms. In the rollback, the last `warm` went from 520 to **818 ms**.

At full size, at bd30425c, the cutovers' `warm` took 61 ms, 167 ms and **3.2 s** at the median, at 90% and for the last, and `preflight` 93, 186 and 401 ms. In the rollback, `warm` took 292 ms, 1.1 s and **4.4 s**.
No target was replaced in that run. The goal of 2 s was missed by the busiest database alone, in all three of its commands.

## What failed

The first semaphore freed a slot after 100 ms, so that waits for a transaction could not occupy it. It then limited nothing on a starved host, and in a lab such a source lost its lease during a rollback. The old build did so too, so the cause is not shown.
A session in flight now takes no slot, and a slot is freed after 1 s.

## What stands in the way

- **The busiest database's logins.** Its `warm` took 3.2, 4.4 and 3.2 s, while its target used 2 to 5 of 8 cores. A round sends one in 80 of its sessions at a time, so from 480 sessions on it always takes 80 logins in a row,
  which fits 40 ms each; the number of sessions was not logged. Twice the target had been idle for the 13 s before. By reading, the background rounds wait while the gate has a backlog and yield to every queued request, and they omit sessions
  younger than 10 s, which is all that stages 4 s apart add. More logins at a time could gain at most 1.6 times before the target saturates, so the rounds have to advance on a busy server. Neither was tried.
- A rollback within seconds of a cutover still has to log every session in, since the former primary is killed and its successor is prepared in the background.
- A starved source has no remedy: its sessions can be read only there. That is also why T35 stays open.
- MySQL reads every session inside the hold (T45). With 2,500 sessions, its eight reads of the Performance Schema took 0.2 to 0.6 ms each, with the round trip. The two largest took 0.24 s each for all threads at once.
  The sessions [now share those reads](bugs/T45-mysql-many-sessions.md), and their logins are the limit.
- `checkpoint` waits up to 5 s for a standby's rewind after a failover, which was the tail of three commands at full size. A seal would turn that rewind into a full copy.
- The source's profile connects to each database in turn. Concurrent connections would compete for the WAL senders near `max_connections` (H150).
