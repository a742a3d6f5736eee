# Review of removed and changed tests

By a model tester that wrote none of these changes.

**Rule.** No test may be skipped, deleted or loosened. One whose code is gone may go, and a wrong one is replaced by one as strict.

**Method.** Every hunk that removes a line of a test was read. Where a successor differed, the old test was run against the new code.

## 1891e65 to 7616d52

Sixteen test functions disappeared, and no existing test gained a skip.

| Test | Finding | Result |
|---|---|---|
| The three of `gate/pace_test.go` | The meter's simulation has one seed and at least 20 sessions. It covered no lone Poisson session, and none that is 2 s old. | **Restored** in `demand/singlesession_test.go`, with the old seeds and bounds. They pass, and two fail if the interval is quartered. |
| `TestKnownBugABacklogGrowsAfterTheReleaseToASlowTarget` | **Its bug still showed,** in 2 of 2 runs. Once the command ended before the next write, and the session waited over 5.5 s. Once the handoff was undone, after a wait of 10.7 s. Its successors have 16 sessions, or start after the command, and the second had lost the comparison of the rows. | **Restored** in `e2e/slowsession_test.go`. It accepts an undo, and expects the same symptom. |
| `TestACutoverToATargetThatIsTooSlowIsUndone` | New. It asserts states, and not P4's 5 s. The longest waits were 4.20 and 4.26 s. | Kept. No test limits the wait until such an undo, and that margin is too small for a shared host. |
| `gate/backlog_test.go` | Moved to `admission/queue_test.go`, with the same counts. The assertion that a request older than 2 s bypasses the limit went with that rule. | Accepted. `TestEveryRequestStartsAlthoughNoOtherIsEverAnswered` excludes starvation. |
| The expected failures T4, T26, T28 and D86 | Each now asserts the negated symptom, with the same limit. D86 runs on a real Redis. | As strict |
| The expected failure T21 | It measured the sum of a deferral and a hold at the gate. The budget now belongs to `ownership` and `rollout`, whose tests assert the sum. The gate's test shows that a deferral ends, and what it reports. | As strict, in three parts |
| The expected failures L7 and H11 | Assertions of the right result | Stricter |
| `TestACloseBehindManyReceiveWindowsArrives` | 2,560 windows for 40, and a checksum | Stricter |
| `TestACustomSettingFromObservedDirectDDLMovesWithoutTheMemory` | The observer is gone. The successor has the same view, and six more kinds of code. | Stricter |
| `TestStolenTimeIsNoCapacity` | A case of `cpu_test.go` | As strict |
| `TestSubscriberIsResidualTraffic…` | It asserted bug R30. A subscriber now counts with or without a message. | Rightly replaced |
| `TestAPreparationContinuesWhileItSendsMuchState` | The threshold of progress is gone. The timeout without progress is still asserted. | Accepted |
| "An evacuation is declined…", `TestALoginFollowsTheRuleOfItsRealClient`, `TestSecondAdvanceAttachesOrIsDeclined`, `TestDetachedCommandContinuesAndItsRepeatAttaches` | Each expected a refusal that a new feature has removed: unlogged tables, `ident`, and concurrent batches. Each keeps another refusal. | Accepted |
| Three tests that read `test/stopwatch` | The limits are the same. Time in which the process does not run no longer counts, so they would miss a delay that stops all goroutines. | Accepted |
| `TestARetriedDrainEndsUnderSteadyNestedTransactions`, `TestSessionsShareConnections…` | A count in place of 30 s; a fixture with longer timeouts | As strict on an idle host |
| `test/fault` | The sum of a session's stalls omits only the new load's writes, which have their own rule. No overload excuses a `peak` scenario. | Stricter |
| `test/dashboard`, `test/monitoring`, `test/manual`, `test/labtest`, `test/kubernetes`, the other packages | Additions, renames, `test/loopback`, and longer waits in the setup | No assertion changed |

## After 7616d52: the data path, the stall and peak load

| Test | Finding | Result |
|---|---|---|
| `TestKnownBugAStarvedGateMissesTheQueueOfSessionsWithShortPauses` | Replaced by a test with another delay and without its pool. **The old one still shows T30:** 0.5 s reported, 9.8 s true. In the new model, Poisson schedules are now right, but periodic and pooled ones still read 0.56 s for 10 s. The case that the new test omits is a regression: closed-loop clients with random think times, behind turns of 80 ms, read 10.1 s for 0.56 s and count as diverging. At 7616d52 they read 0.56 s. | **Restored** in `demand/starvedgate_test.go`, with an expected failure for the omitted cases. T30 is narrowed, not fixed. |
| `TestKnownBugExpensiveQueriesExceedTheLimit` | Now asserts the same bound on the same workload, and on one more | Stricter |
| `TestKnownBugABacklogGrowsAtASlowTargetAfterTheCutover` | Its single client is still not covered by the fix. The successor has 16 paced sessions. | Accepted, since `e2e/slowsession_test.go` keeps the single session |
| `TestAFollowUpRequestDoesNotWaitThroughTheBacklogAgain` | The meter now recognizes a follow-up, and tests both sides of its threshold | As strict, in two parts |
| `TestEveryRequestStartsAlthoughNoOtherIsEverAnswered` | One more action, and it counts both queues | Stricter |

## After 7616d52: the takeover, MySQL, HTTP, forwarding and `batch finalize`

No test function of these areas disappeared, and no existing one gained a skip. The new skips are for a missing MySQL, PostgreSQL before 17, and the takeover's long cases.

| Test | Finding | Result |
|---|---|---|
| The expected failures H121 and H122 | Each asserts the negated symptom, on the same workload. H121's remainder has a new expected failure. | As strict |
| `http1/head_test.go` | The comparison with `net/http` ignores the field with the names' spellings, which the parser now sets and `net/http` never did | As strict |
| `testRedisKeepsItsContents` | It expected a refusal that forwarding has removed. It now requires the same server connection after the adoption. | Rightly replaced |
| `TestADetachedResourceIsAdoptedAgainAfterFinalize` | The same refusal. An open transaction must now commit after the adoption. | Rightly replaced |
| `TestStaleSessionIsDetectedWithoutTheEpochCheck` | Its mutation follows the renamed check, and removes the same two conditions | As strict |
| The simulation of `ownership` | A reply of an epoch before a takeover has a check of its own, and the wait for both sites shortens the confirmable log. Neither applies in an earlier scenario. | As strict |
| The simulation of `rollout` | It calls the product's `ListFinalizations`, and has one more invariant | Stricter |
| `TestAFailedWriteOfTheFinalizationIsRepeated`, `test/fault/aimed_test.go` | One more field of the input; an extracted function | No assertion changed |
| `test/external`, Patroni's and Sentinel's scenarios, `httpproxy/nginx_test.go` | The reviewer's own change: their fixtures are now shared. A stopped client finishes its last request, HAProxy has a third server, and the Sentinel's quorum is 3. | A second model found them as strict: the third server must also be down, a last request now counts, and the single Sentinel had no replica to fail over to |
| `replication/batching_test.go` | Moved to `agent/engine` with its code, on a TCP pair | The same assertions |

## Two longer hold timeouts

A second model reviewed the fixtures that had been given a hold timeout of 30 s. That of `TestANewLoginDoesNotTakeTheSlotOfASessionThatMovesUnprepared` stays: the test itself extends the claim
period beyond 4.8 s, so it was wrong. That of "a large held request" was taken back, since the cause of its one failure under forced pauses is not known, and the longer timeout could hide a slow transfer.

## After 25e4c2e1: scale and the final check

| Test | Finding | Result |
|---|---|---|
| `gate/idle_test.go`, `redis/direct_test.go`, `control/cluster_test.go`, `test/loopback` | They use `tcplistener` | No assertion changed |
| `TestCreateTablespaceFailsIfReplicasShareAHost` | Extended for L75, and reviewed by a second model | Stricter |
| `bench/soak`, written WAL | The median replaces the peak, with the same 17 MiB. Every sample now has a limit of 272 MiB. | As strict for a leak |
| `bench/soak`, preallocated WAL | It counted toward the growth of WAL, and now has only a limit of 656 MiB. | **Weaker.** A passing soak shows that it is bounded, not that it is level. |
| `bench/soak`, memory | Summed for a site, since faults move the primaries. The tolerance of one process now applies to three. | As strict, unless one process shrinks while another grows |
| `bench/soak`, history files | A cycle with a fault is not counted | Weaker for those cycles only, which are new |
| The case "silent" of `TestSilentIdleAndExcessConnectionsAreClosed` | It expects the close after the idle timeout, since the earlier one was bug H123. A partial head keeps the header timeout. | Rightly replaced. A silent client now holds a connection for 20 minutes, as one that has sent a request always could. |
| `TestKnownBugAStarvedGateMisjudgesPoolsAndRandomThinkTimes` | It no longer expects a diverging trend. `TestClosedLoopClientsOfAStarvedGateNeverDiverge` asserts the opposite, for 12 cases. The wrong wait is still expected. | As strict |
| `waitForRecovery` in `test/fault` | It waited for the blocker of an advance that a cut had stopped at 20, which only an operator clears. It accepts exactly that state. A second model reviewed it. | The test was wrong |
| The checker's rule for one session | It joined two refusals across a read of 4.8 s at a proxy that was cut off from the owner. Such a read now ends the series, and both refusals still count. | The checker was wrong |
| `waitForRecovery`, again | The same holds after an advance that lacked a site's acknowledgement | The test was wrong |
| `bench/soak`, written WAL, again | The mean replaces the median, which jumps by 32 MiB on a cycle of three values. That was chosen after a run had failed it. The tolerance is the same, and the test of a slow leak still passes. | As strict for a leak. That run stays a failure. |
| `TestAnUnreleasedKindIsAcceptedOnlyInItsTests`; the case "unknown kind" | The first went with its code. The second names another kind, since MySQL is valid now. | Accepted |
| `testDetachAndAdoption` of MySQL | `RequireHealthy` replaces `--wait-for-seeding`, and a dry run checks one more refusal | The same condition, but no test passes that flag for a MySQL now |
| `TestANewKeyNumbersTheRowsAlikeOnEachReplica`, and one more test of the MySQL engine | They set a variable over the private address, since the gate now refuses it | No assertion is weaker |
| `test/compat`, `test/mysql`, the MySQL harness | A moved helper, and more clients, with verified TLS | Stricter |
| `internal/lab/testserver` | It takes another loopback range if a leftover server has the address | Set-up only. It also hides a server that outlives its test. |

A further model read 989c1018 without running it. `waitForRecovery` now also accepts a batch whose advance has ended for lack of acknowledgements, if no command runs and the link is up.
That is the state which the manual describes, and no check of a promise depends on it. The webhook's change also restarts `siteshift_webhook_failing_seconds` at each accepted request.
It also read a0c37a67: `enableClientTLS` moved unchanged, and the MySQL lab's self-signed default is now covered by a package test instead.

## After 8fd8432b

| Test | Finding | Result |
|---|---|---|
| `TestAKilledPrimaryIsReplacedWithinTwoSecondsWhileTheLinkIsCut` | `TestAFailedPrimaryIsReplacedInTimeWhileTheLinkIsCut` allows a dead host 3 s instead of 2 s, and adds three faults with 1 or 2 s. | **Weaker for a dead host, by decision.** The suspicion timeout may cost up to 4 s, and the manual says so. |
| `TestAPrimaryThatSendsButDoesNotReceiveIsReplacedWithinTwoAndAHalfSeconds` | The same 50 seeds, with 3.5 s | Weaker by the same decision, and within its 4 s |
| `TestEachChangeOfPrimaryDoublesTheCooldownUnlessTheCallersWaitLong` | Its successor has the same cooldowns. A long wait now only shortens the second and later ones, to a quarter, and the test has exact bounds for that. | As strict, for a changed rule |
| `TestKnownBugAProcedureHidesAnUnloggedWriteFromTheGate` | `TestAWriteWithoutTheBinaryLogIsRefusedBeforeItRuns` requires that the same call fails and that the replicas are equal. The rest of L76 has its own expected failure. | Stricter |
| `TestOnlyAPlainSelectOfFoundRowsGetsTheCapturedValue` | The rewriting is gone, since the server gets its `FOUND_ROWS()` back. A test on a real server reads that value inside a longer query, and the differential test compares it with a direct session. | As strict |
| The write probe of `bench/scale`, at 2b1eaec8 | With simulated probes, a hold or a refusal of 5.05 s failed the run, and so did two of 2.6 s. Holds of 4.5 s and three times 0.27 s passed at the interval of 200 ms, and failed at 20 ms. A database that did not move had no limit, as before. | **It was weaker for sums.** 29ebda51 adds up the reported holds and checks every database throughout. Short gaps that no handoff reports still do not add up. |
| `rendezvous/holdqueue_test.go`, and the model of `rollout` | A new interface with the same assertions. The model runs the real queue. | As strict |
| `TestAFindingOfThePreflightDeclinesABatchBeforeTheForwardTimeout` | It went with its rule, which no release had. Such a batch is still declined without a hold, after 15 s. | Accepted |
| `TestBurstsRunInTurnOnlyOnASaturatedHost`, `TestTheCallingThreadCountsAsRunnable` | Their code is gone. The successor has an exact duration. | Accepted |
| `TestABusyLoopLeavesTheSharedThreadUntilItIsIdle` | It adds its load to the counter, since a sleep no longer counts. Other tests cover the measurement. | As strict, in parts |
| The expected failure W70 | Its former case is a regression test, and it now shows what is left. | As strict |
| The expected failures H167 and T50 | Regression tests. T50 asserts the negated symptom. H167 expected no election within 10 s; now three quarters of 20 seeds need one by then, and all within 20 s. | Accepted. A lossy primary can still stall its clients for over 5 s. |
| `TestANewKeyNumbersTheRowsAlikeOnEachReplica`, and the gate's verdict on the same statement | Their table needs an `AUTO_INCREMENT` column to stay without a key. | No assertion changed |
| `TestACascadedStreamEndsOnceALongPaddingIsAcknowledged` | Its code is gone. `TestAWALSenderIsRestartedAfterThePaddingUnseenByItsStandby` has both segment sizes and the same majority positions. | As strict |
| The expected failure `TestAPassFindsAZeroedCommitLog` | A regression test now, and another expected failure shows the rest of L81 | As strict |
| `TestTheWorkerCountFollowsTheLoad` | Saturation takes 6 samples instead of 4, and two overloaded samples must change nothing | Exact for a changed policy |
| `TestTheBalancerDoesNotReturnToASlowTargetAtOnce`, and the MySQL tests of keys and of `KILL` | Extended | Stricter |
| The long set of `test/fault` | It excuses no stall on saturated cores. The short set still does. | Stricter |
| The gate's fixture under the race detector (C30) | Its silence timeout is ten times as long, except in the test of that timeout. The run without the detector is unchanged. | **Weaker under the detector.** A heartbeat can also wait behind 2 MiB on a slow real link, which no test covers. |
| `TestHeldRequestTimesOutAtTheGate`, `TestPostgresFencing` | The same 5 s, but no longer beside other tests. The failure, of 5.3 s under the detector, was not reproduced. | **Less load on the event loop.** A cause in the loop's new policy is not excluded. |

## From bf67703f to f15d29ef

A model that wrote none of these changes read every removed line of the tests. No timeout, bound, request count or seed changed.

| Test | Change | Verdict |
|-|-|-|
| gate: `TestTheLongestWaitIncludesTheQueueOfAClientWithASchedule` (C35) | Seeded usual pause of 1 min instead of 100 ms | **Weaker input**, same bound. A pause above its interval (100 ms) cannot be learned. Pauses up to 200 ms now count as short (75 ms before), and each adds 6.4 more to the evidence. It still checks the gate's use of the meter; the thresholds rest on package `demand`'s tests. |
| verification: S37 | Expected failure replaced | Stricter: three schema changes, and the fallback |
| handoffcheck: W70 | Expected failure replaced | Stricter. The remainder of W70 has a new expected failure in `gate`. |
| pagecheck: incremental backup (L80) | Expected failure is now required; drives the marker | Stricter. The test reimplements `PrepareBackup`, as it did the scan; `test/adoption/backup_test.go` runs the real one. |
| rollout: T58 | Expected failure replaced | As strict, in two parts: the model now supplies the outage, and `ownership/orders_test.go` measures it |
| rollout: dry run in a freeze (D103) | Expects a decline instead of a warning | Changed behavior, exact message |
| attached: `checkReportedLoss` (R39) | Exit code 5 instead of 0 | Changed behavior; the other caller still requires 0 |
| adoption: checksums after one onboarding (C14) | Retry loop removed | Stricter. The `waitUntilHealthy` after the loop went with it. |
| fault: `pauseStandbyHosts` (C34) | Counts writes from the SIGSTOP on | Stricter for the product (a longer interval without acknowledgements), easier for the mutant `no_barrier` to be caught |
| mysql: `createUnorderedTable` | Waits for the standby to apply row b | As strict; makes the intended order certain |
| slots: `promoteWithOffer`, `promoteStandby` | Helper extracted; creates placeholders as the agent does | As strict |
| gate fixtures, kubernetes endpoints, fault `hasMySQL` and `suspendProcesses`, walk-through directory | Refactoring and added cases | As strict |
| `labtest/slot.go` | 3 cores a slot instead of 5; a large lab takes 3 slots; a further lab needs 40% idle; steal time removes up to 40% of the slots | No test's limit, workload or seed changed. **Less incidental load**: on 32 cores, 2 or 3 large labs run together instead of 6, and 6 to 10 minimal ones instead of 6. A pass says less about a saturated host. |
| lab runtime (C33) | Services start with 1 processor (up to 4); control nodes and link have at most 4; all three get 1 ms of timer slack | No assertion changed. Agents and proxies run as in production, but lab control nodes no longer do. |

## From f15d29ef to b14bf4a8

| Test | Change | Verdict |
|-|-|-|
| demand: `TestTheQueueOfAClientWithAScheduleShowsAtTheNextGate` (C35) | New, in simulated time | Closes the weakness above: the original pace, reply delay and bound, within 10 requests. Read, not run. |
| slots: three tests | `ListMissingNames` became `ReadMissingIncarnations` | As strict |
| mysql `insertid_test.go`; e2e `rewind_test.go` | One more assertion; a helper extracted for a new expected failure (H137) | As strict |
| Makefile | `-p` is cores/8+2 instead of cores/4+2 | No test changed; less incidental load (6 packages instead of 10 on 32 cores) |
| Test | Change | Verdict |
|-|-|-|
| inventory: `changewindow_test.go` | Two cases and `TestAnUnknownKeyOfAWindowIsRefused` removed | They came with a3c6c4b6, which dd3feeda reverts; the file equals that of bf67703f |
| rollout: `TestARestrictionEndsTheWaitOfACutoverForATransaction` (new today) | Simulated wait of 1 min instead of 5 before the restriction, and 10 s instead of 1 min after it | A shorter wait, and a stricter bound on the reaction |
| mysql: `selectValue` | Unused parameter removed | As strict |

## From c19a5896 to fba40033

Three models that wrote none of these changes read them. They found the others as strict or stricter, or following an intended change of behavior.

| Test | Change | Verdict |
|-|-|-|
| upgrade | Accepts up to four HTTP errors of an idle close while a released proxy drains (D110), and has 2 s of unchecked warm-up | **Weaker.** The first form also excused database errors, which was corrected. |
| rollout: T44 | The expected failure is replaced by a test in `ownership`, where the charge is now made | **Weaker.** Nothing asserts the leader's whole budget against the 5 s in that case. |
| admission: H127 | Two cases of a new test had been dropped | Restored |
| mysql: the added key | Its tests are removed with it | **Weaker** for tables that keep `my_row_id`, which nothing covers |
| mysql: `TestANewKeyNumbersTheRowsAlikeOnEachReplica` | Waits for the rewrite | **Weaker.** The time before the rewrite is unchecked. |
| mysql: JDBC with TLS (C27) | `useSSL=true` and an account with `REQUIRE SSL` replace `sslMode`, which the packaged driver 2.7 ignores | TLS is now required. The check of the host name was not confirmed. |
| api: dry run's estimate (R59) | Durations scaled, with the same ratios | As strict. No case lies at the new limit of 500 ms. |
