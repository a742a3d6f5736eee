# Tests of the workers, the shorter stall and the control of load

By a model tester that wrote none of this code. All runs had three cores, which other work often shared, so no rate here is a capacity.

## The check at full speed

**Problem.** The recorded clients of `test/fault` send one request at a time, at a fixed rate. They seldom share a round of the barrier, and never saturate an event loop.

`TestPipelinedSessionsKeepThePromisesAtFullSpeed` adds 64 closed-loop sessions with pipelines, large values, reconnections and each `synchronous_commit`, on a PostgreSQL and on a Redis that holds data.
A counter for each session shows a lost, repeated or reordered request. While both standbys are paused, no reply may show a write that was sent after the pause began.

**A wrong first version** paused the standbys under running sessions. It passed on a build whose barrier released every round of three or more replies: all sessions were waiting before the pause was complete.
The sessions now stop for the injection, and then all start at once. That build then failed in the first pause.

Three cores start no worker. So one build chose 0 to 3 workers at random every 50 ms, and gave a loop its own thread at 2% utilization.

| Build | Scenarios | Result |
|---|---|---|
| Before the workers | Handoffs, failovers | Passed, at about 1,200 requests a second on each resource |
| The same, with one site's agents and three proxies of cc449ca | Handoffs | Passed |
| Random workers | Handoffs, failovers | Passed |
| Random workers, Redis's shared rounds, and half of the nodes of cc449ca | Failovers | Passed |
| Random workers, and three quarters of the sessions on a proxy in the primary's agent | Handoffs, evacuations, failovers | Passed |
| The same under the race detector, on PostgreSQL 18 and Valkey | Handoffs | **Failed** in the first cutover: the primaries failed over without a fault, which closed the sessions. No reply was wrong. Starvation is the probable cause, and is not confirmed. |
| The same, with 24 sessions | Failovers | Stopped unfinished, after two of five rounds. No wrong reply, and no data race in either run. |

## Finds

| Trigger | Effect | State |
|---|---|---|
| An incremental backup after a replica has gained checksums | [D88](bugs/D88-incremental-backup-across-new-checksums.md) | Fixed. It also restores after `onboard`'s conversion and a failover, with no bad checksum. |
| After a good cutover, a job locks a hot table for 0.5 s or 2 s at a time, for 15 s | The resource returned automatically, in 2 of 2 runs. It stayed without the job. | Fixed; one run with 0.5 s stayed |
| By reading: a standby flushed a new timeline's WAL before its agent had recorded that timeline | A crash in between would have made the replica count as lost | Fixed before it was reproduced |
| A starved gate, in simulation | [T30 is only narrowed](review-of-changed-tests.md) | Open |
| 100 sessions of expensive queries wait about 5 s for their turns, and a handoff with `--terminate-sessions` holds them | 18 were closed at once with `57P03`, since the time in the queue counts toward the hold's 4.8 s. One run. | Open. The error is retryable, and the requests did not run. |
| `evacuate` during repeated failovers of the starved race build | The command apparently did not return until the test's timeout of 5 minutes. `runSwitchover` gives `FlushBuffers` and `WriteMarker` no timeout, which may be the cause. | Seen once. Two attempts that deposed the primary of an unchanged build returned within 5 s. |
| By reading: `LISTEN a; UNLISTEN b`, or an `UNLISTEN` that is rolled back | The session is no residual traffic until its next capture ([R30](bugs/R30-residual-misses-a-blocked-worker.md)) | Open, not run |

## No fault found

- **Session state.** 54 sessions changed settings, prepared statements, temporary tables, locks, channels and loaded modules at random, with reloads, and compared them with a model: 144,000 checks over 16 handoffs.
- **L10.** Standbys without checksums were converted under `pgbench`, `VACUUM` and DDL, on PostgreSQL 15 and 18, while the primary or an agent was killed.
  After two more failovers, all six replicas had every acknowledged row, and read every page without a checksum failure.
- **L7.** In 9 rounds a subscription was created, and in 4 of them redirected, inside `DO`. Both standbys were then paused, and all three servers killed. Every published row arrived once.
- **By reading only:** the hand-over of sockets and deferred actions between threads, the order of local and multiplexed frames, the rounds of Redis's barrier,
  the repeated scan for the log's end, and the wait for a slot at a detach. The argument for P1 is unchanged: each check still begins after the replies of its round were produced.

**Not checked:** W32, W49, H11 and D83, and workers that start by themselves at rates that need more than three cores.
