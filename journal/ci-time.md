# The time of CI

**Problem.** CI took 2,253 s on 32 cores.

Measured at cc449ca, once each, beside other load:

| Part | Time |
|---|---|
| `test/`, with 10 lab slots | 666 s, and 4,890 slot-seconds. No test failed. |
| `internal/` and `spec` together | 153 s, of which `ownership` took 134 s and `agent/redis` 78 s, both mostly in series |
| `bench/` | 70 s |
| The pgx suite; the trial test | 203 s; 83 s |

A lab uses about 1.7 cores on average, so five slots needed at least 980 s and left most cores idle. Linking one executable for each package costs seconds in parallel, and stays.

| Change | Gain by itself |
|---|---|
| A slot for every 3 cores, not 6 | The bound above falls from 980 to 490 s. Two cores still have one slot. |
| One test of a package competes for a slot at a time | Not measured alone. The 32 waiters of `e2e` had starved the sequential fault tests, which then ran alone for the last 125 s. |
| The pgx, trial and PostgreSQL 18 labs share the slots with `test/` | Not measured alone. They had run afterwards. |
| Parallel tests in `ownership` and `agent/redis` | Not measured on an idle host. The latter exposed tests that could follow a killed server's connection. |

The race detector is new. At the default parallelism it failed 22 tests, all by timeouts or by their clean-up after one. With 6 tests at a time, the gate's tests passed.
Its only find so far was a test that read a trace window without its lock.

Ten labs write up to 25 GB at once, at over 500 MB/s. The disk may therefore be the next limit.

## Reliability before time

With these changes a run took 1,259 s on an idle host, and four runs in a row each failed on a different race in a test.

| Cause | Change |
|---|---|
| The kernel reuses a closed port on 127.0.0.1, so a client that redials a stopped server can reach another test's listener. That was seen once in 180 runs of one test, and is the likely cause of its failure. | Each listener has a random loopback address (`test/loopback`). |
| 32 packages ran 32 tests each | A package for every four cores. The longest package bounds that stage anyway. |
| Ten labs saturated the disk, and handoffs aborted in their seal | A slot for every 4 cores, and four adoption scenarios at a time instead of sixteen |

## Labs on a tmpfs, and a slot for every 5 cores

With the labs on a tmpfs (bugs/C22), the first run took 1,682 s up to the end of `make test`, on a machine with an empty build cache and some other work beside it. The packaged demo and the upgrade test both failed in the same three minutes,
at a load average of 348, with checkouts of several seconds. That was the start of the lab stage, when eight labs ran beside the first builds of the package, of the released version and of the race detector's executable. Both passed afterwards
with the machine 88% busy. The cause is inferred from that. There are now six slots on 32 cores.

## Test processes shared the weight of one session

`TestOperatorMovesABatchAndRollsItBackByClicking` failed when a transaction outlasted the last drain of a handoff. Its lab had needed 14 s to seed its replicas, so the host was saturated.

With autogroups, Linux divides a busy core between sessions first. Each node of a lab and each PostgreSQL process has a session of its own. All test processes, load generators and compilers shared the session of `.ci/run`,
so together they weighed as much as one backend. That would explain the pauses of seconds that test processes have seen, and much of the load average.

| A job of 133 ms on four cores, beside 4 busy sessions and 16 busy processes in the caller's session | Three runs |
|---|---|
| In the caller's session | 3,103, 3,103 and 3,076 ms |
| In its own session | 296, 284 and 476 ms |

CI now runs each test executable through `setsid`. `make test` does not, since Ctrl-C would no longer reach the tests.

The builds with the race detector and with `-trimpath` compiled every dependency again, beside the first labs and beside the first tests under the detector. CI now fills the build cache and runs the linters while the tools are installed.

The first run with both changes took 1,863 s instead of 2,069 s. While its labs ran, the load average had a median of 51 and a peak of 196, and the cores were 39% idle. The code had changed too, so neither gain is known by itself.
The cores are still mostly idle for about five minutes, at the end of the simulations and of the package tests, and during `bench/scale`.

## What a lab costs

On a virtual machine whose host is oversubscribed, each wake-up of an idle core can wait for the host ([C33](bugs/C33-labs-fail-on-a-host-with-steal-time.md)).
The figures are context switches a second, from `/proc/*/task/*/schedstat`, for a small lab on five cores. They hardly depend on the steal time, which varied from 2 to 55% and dominated every latency.

No function of the product stood out in `perf`. In the services and the control nodes, about 70% of the switches (with one processor) were those of the Go runtime's monitor thread, which sleeps for 20 µs at a time while any goroutine runs.

| Change | Processes | Idle | 120 requests/s |
|---|---|---|---|
| Before | 46 services | 4,150 | 21,000 |
| One processor instead of four. A service now takes more when its load needs them. | | 2,960 | 11,800 |
| And a timer slack of 1 ms | | 1,910 | 7,300 |
| And no export timer while no span waits | | 410 | 6,600 |
| Before | 6 control nodes | 8,200 | 9,000 |
| That slack, and at most four processors | | 5,100 | 5,750 |
| Before | Link emulator | 910 | 2,700 |
| The same. Its delays use a timerfd, which has no slack. | | 750 | 2,170 |

| The whole lab, in two alternating runs | Before | After |
|---|---|---|
| Idle: switches; cores | 18,500 and 18,200; 1.38 and 1.24 | 11,400 and 11,300; 1.23 and 1.27 |
| 120 requests/s: switches; cores | 54,300 and 56,500; 3.34 and 3.27 | 35,200 and 35,300; 2.83 and 2.83 |

The idle CPU time is within the noise. Labs that a released executable starts gain nothing.

| Not kept | Why |
|---|---|
| One processor for a control node | With the slack it had 2,700 switches, but an fsync would then block the node until the monitor wakes |
| The slack for agents and proxies | No gain was visible in one run |
| 8 instead of 32 processors for an agent | 5,240 and 5,300 switches against 5,090 and 5,260, idle. A first comparison had shown a gain, but had compared restarted agents with others. |
| A cheaper start | It is mostly copies, 10 to 20 s on five cores. The largest part, zstd, is about 15% of the agents' time and 5% of the whole. |

## Fewer labs where the host takes the cores

Seven lab tests failed in a run on a virtual machine with 32 cores whose host took up to half of their time ([C33](bugs/C33-labs-fail-on-a-host-with-steal-time.md)). The slots counted cores that were not there.

| Load on that machine, once each | Work done, in cores | Steal time |
|---|---|---|
| 8 busy loops | 8.0 | 0% |
| 16 busy loops | 15.5 | 2% |
| 32 busy loops | 25.0 | 22% |
| Processes that wake each other, on every core | 16.3 | 39% |

So steal time rises with the demand, and fewer labs get nearly the same work done. Three rules now decide whether a lab starts. No test's limit changed, and no rule's gain was measured alone.

| Rule | Why |
|---|---|
| A slot for every 3 cores. A minimal lab takes one, and any other three. | Most failed labs were large ones, which have three times the processes |
| The share of the demand that was stolen since boot removes slots, up to 40% of them | A sample cannot decide that: a lab starts quietly and adds its load later. The bound keeps the run within its 90 minutes. |
| Beside other labs, one starts only after a second in which the cores were over 40% idle | Compilers and linkers hold no slot |

That machine had seven slots: two large labs and a minimal one, where six large ones had been possible. A failed test now prints the idle and steal time of its run.

With these rules a run took 2,554 s, with an almost empty build cache and 5 to 28% steal time during the labs. Every lab passed, and two package tests failed (bugs/C35, and the order of two rows in the test of L101).
The package tests had left no core idle, so six packages now run at once instead of ten. The stages of packages precede the labs, so that such a failure shows within a quarter of an hour.

The rolling upgrade from 8fd8432b and the opening of its stored data passed once at e2f417cc, with `latestRelease` changed by hand. CI now [covers them](upgrades.md).
