# Races in the package tests, and tests of the work at peak

By a model tester.

## Races

**Problem.** Four runs of CI in a row each failed on a different race.

**Method.** About 600 runs of package binaries, three to six at once on four cores, with `GOMAXPROCS=16`. Each was stopped at random for up to 1 to 2 s, which fires product timers and costs no CPU time.
None ran under the race detector. Some of the PostgreSQL and Redis packages' runs used PostgreSQL 18 and Valkey.

| Test | Cause | Change |
|---|---|---|
| `TestTheStartOfAnAgentDoesNotCountAsANewEpoch` | `retainWAL` consumed the test's state when its tick of 1 s met that of 100 ms | `synctest` |
| `TestHeldRequestTimesOutAtTheGate`, `TestPostgresFencing`, `TestAnActionEndsIfItsControlNodeFallsSilent` | Margins of 0.2 s and 1 s | The same limits on `test/stopwatch`, which omits the time in which the process did not run |
| `TestARetriedDrainEndsUnderSteadyNestedTransactions` | 30 s allowed only 10 drains | 50 drains, as many as 30 s allow on an idle host |
| `TestSessionsShareConnectionsAndAClientThatDoesNotReadDelaysNoOther` | A starved proxy opens connections for route queries | The fixture with `LatencyAllowance` |
| `TestCutoverSurvivesTheRestartOfEveryControlNode` | A new leader has 2 s to reach the other site | No longer parallel. That lowers the risk, and does not remove it. |

**Left.** These failed once each, with pauses of up to 2 s on cores that other work also saturated. A product timeout had probably fired, which was not confirmed for each:
`TestANewLoginDoesNotTakeTheSlotOfASessionThatMovesUnprepared`, `TestStateFromCodeThatNoCatalogReadHasSeenIsRestoredAfterAPreparation`, the large request of `TestPostgresProtocolFeatures`,
`TestInstanceThatOnlyTheOtherSiteKnowsReceivesCalls`, `TestProxiesFallBackOnTheFailuresThatOthersSaw`, `TestNodesRejoinAndRecoverAfterASnapshot` and `TestLoadOnRealStores`.
`TestAnOpenStreamAtTheSourceSiteIsResidualTrafficAndEndsInARehearsal` failed once with pauses of up to 1 s. It reads its second stream only after the first, probably beyond the `messageTimeout` of 1 s.
`bench/scale` failed in both of its runs there. The binary of `httpproxy` once ended without output, probably by a signal.
The whole class needs the timeouts of the gate, the relay and the control nodes in their configuration, so that fixtures can extend them. They are constants in many files.
`TestRedisSubscriberThatReadsNothing...` did not fail.

## Finds on a lab

| Trigger | Effect | State |
|---|---|---|
| A batch job takes one connection of a busy pool, and runs statements of 30 ms back to back | The cutover was declined for a wait of 6.0 s. The true worst was 128 ms. | Fixed; three variants pass |
| 250 sessions run `pg_sleep(0.15)` while other work keeps the cores 76 to 86% busy | The admission queue allowed 635 and 1,052 a second, of 1,600 | Fixed; 1,416 and 1,436 in runs of 8 s |
| A cancel request for a queued query | Dropped, and the query ran | Fixed |
| 250 sessions saturate four cores that other labs also use | Every primary of the host failed over, in 3 of 3 runs, as at cc449ca. Not in one run without the other labs. | Open |

**No fault found** in: the restructured gate, by reading; streaming Redis and PostgreSQL pipelines through 16 handoffs and pauses of the agent; cutovers under bursts, and under `pgbench` closed loop,
with `-R` and with `-C`; `pg_dump` and `CREATE DATABASE` beside the subscriptions' event trigger; 12 evacuations of an unlogged table with a replica killed, after which it had all rows or,
once its primary had crashed, none of the earlier ones.

Two more failed in a later run, under the race detector:

- `TestTheLogEndMatchesTheFlushPosition…` had found a bug. `FindEnd` scans backward, and a running server's checkpoint could write its record behind the scan and remove the segments
  ahead of it. The log was then called damaged, or its end was too low. The scan now repeats if the checkpoint has changed. A test with concurrent checkpoints failed 2 of 3 runs before.
- The control tests' proxy reported only changes, so it counted as down whenever a test was slow for 3.5 s. It now sends heartbeats, as a real one does.

The next run failed in a lab, also on a bug. `detach` stops the agent's work and then drops the WAL retention slot, but a backend whose query was cancelled holds a temporary slot until it exits.
The drop now waits up to 10 s for that.

## The hold timeout in the configuration

The eight tests that were left were paused again, for up to 2 s.

- `TestANewLoginDoesNotTakeTheSlotOfASessionThatMovesUnprepared` failed in 4 of 21 runs, always by the hold timeout. Its last login waits for every idle session, since the test extends the claim period to 30 s.
  The gate and the relay now take that timeout from their configuration, and this test and the large request of `TestPostgresProtocolFeatures` extend it. Both then passed 25 of 25 runs. No assertion changed, and other tests check the 5 s.
  The large request had not failed again, so its cause is not confirmed.
- `TestAnOpenStreamAtTheSourceSiteIsResidualTraffic…` failed in 1 of 20 runs. Reading both streams concurrently was a wrong guess: with pauses below 1 s, the test passed over 400 runs either way.
  That leaves a pause beyond `messageTimeout`, which is still a constant.
- `TestStateFromCodeThatNoCatalogReadHasSeen…`, `TestInstanceThatOnlyTheOtherSiteKnows…` and `TestProxiesFallBackOnTheFailures…` passed about 20 runs each, and are unchanged.
- `TestNodesRejoinAndRecoverAfterASnapshot` and `TestLoadOnRealStores` were not run again. Their logs show timeouts of 30 s and 15 s on starved cores.

`test/stopwatch` omits only the time in which the whole process is stopped. `TestPostgresFencing` once took 5.48 s at a load average of 90, probably because a single thread waited.
Subtracting each thread's time in the run queue was rejected, since the limit would then never apply on a saturated host.

## A closed listener in a forked child

`TestAWriteAfterTheSealWaitsUntilTheSealIsUndone` once failed with "address already in use". Its fixture listens on a free port, closes it, and lets the engine bind it.
A child that another goroutine forks has a copy of that descriptor until its exec, and until then the socket still listens.

| Listen, close and bind again, on three cores | Failed binds |
|---|---|
| No forks | 0 of 117,957 |
| Two goroutines run `/bin/true` | 964 of 85,986; the address was occupied for up to 6.9 ms |
| The same, with `shutdown(2)` before the close | 0 of 99,921 |
| The test's fixture beside those goroutines: before; after the fix | 65 of 1,000; 0 of 1,000 |

The agent forks all the time and has the same pattern: it probes a private address before a server binds it, replaces Patroni's listener, and leaves its direct listeners to a server after `detach`.
`tcplistener.Listen` now shuts the socket down in `Close`, which ends it for all descriptors. Those listeners, the control node's, the link emulator's and `loopback.Listen` use it.
The proxy's listeners and a lab's claim are meant to be inherited, and stay plain. So does the peer listener that etcd opens.

Holding `syscall.ForkLock` was rejected without a trial: the parent releases it when `vfork` returns, which is before the kernel closes the child's descriptors. A retry of the bind would have to be in every server.

## A server that outlives its range

A PostgreSQL could not bind its address in a loopback range that its test had just claimed, once, on a host where other tests ran and were interrupted. No listener was left minutes later.
The probable cause is a server that had outlived its own test's claim; a listener on every address would look the same. Neither was observed. `testserver` now passes over an occupied range,
and names the second cause if it meets it.

## A margin of 200 ms beside bulk data

`TestHeldRequestTimesOutAtTheGate` once took 5.34 s in CI under the race detector, against its limit of 5 s. All gates and proxies of a test process share one event loop thread, on which parallel tests move tens of megabytes,
and `test/stopwatch` does not see that thread wait ([C30](bugs/C30-heartbeat-behind-a-pipeline-under-the-race-detector.md)). That cause is inferred: nine runs beside such tests did not repeat the failure.
Whether the later detachment of a busy loop contributed is not known. This test and `TestPostgresFencing` now run before the parallel ones, with the same limit. It then measured 4.80 s in 6 of 6 runs.

`TestNoSlotIsKeptForTheSessionsOfALostPrimary` failed once in about 35 runs. Its closed session could still be at the gate, so the drain reserved its slot again. Forcing that order gave the same failure. It now waits for the session's exit.

**Left.** With 21 tests of bulk data at once under the detector, on four cores beside three busy loops, every case of `TestALargePipelineOfAWaitingClientRuns` failed: 15 at the test's timeout of 30 s, and three after 8 to 10 s, which were not examined. CI runs five tests at a time on 32 cores.
