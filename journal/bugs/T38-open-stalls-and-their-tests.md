# T38 and other open stalls: what their tests show

| Id | Test | Why it stays open |
|---|---|---|
| T38, T43 | `TestKnownBugStarvedStandbysStopWritesAndDelayAFailover` | A lease needs a standby that answers within 400 ms, and an election needs both. Earlier elections [made the outages longer](../slow-hosts.md). |
| T33 | `TestKnownBugAnUndoWhosePrimaryDiesExceedsTheStallLimit` | An undo has a new generation, so the standbys do not count the cutover's holds. Even their least timeout of 1 s can exceed what is left. |
| T35 | `TestKnownBugASlowHostClosesSessionsThatHaveNoState` | Only the server knows whether a statement has changed a session's state, and the slow host has no time to say so. |
| T37 | `TestKnownBugAnOverloadIsMissedIfItsClientsHaveNeverPaused` | The gate cannot tell such clients from a closed loop. |
| T40 | `TestKnownBugAReturnIsDeclinedWhileTheLogExceedsTheRateOfTheLink` | Only slowing the writers helps, which exceeds 5 s. |
| T42 | `TestKnownBugWritesStopWhileTheLinkIsCutInTheReleaseWindow` | Neither site can know the verdict. |
| T48 | `TestKnownBugAPrimaryStaysOnASlowHostWhileItsClientsWaitInTheirPools` | It shows the cause that [H179](H179-a-slow-host-gave-its-primaries-to-a-slower-one.md) suspects. The logs of the one run do not prove it. A lower threshold would bring back the moves of H131. |
| H132 | `TestKnownBugTwoRestartedAgentsWaitForTheThird` | A restarted agent cannot tell that its disk is not an old one. |
| H167 | `TestKnownBugAPrimaryThatLosesMostPacketsOutlastsTheStallLimit` | The faster rules [deposed primaries that must stay](H167-lossy-primary-stays.md). |

Three have no such test. D90 is an error of the forecast against a measured load, and no run recorded its inputs. T32 is the time that 500,000 keys take. T39 showed only with 1,000 proxies on one machine.

**C16.** `TestOnlyAServerThatIsTooSlowDivergesAndThatIsKnownBeforeTheLimit` bounds the clients' wait until the detection by 4 s. `TestTheUndoOfADivergingBacklogIsOrderedAtOnceAndWaitsForNothing` bounds the steps from there to the order.
Both are simulations. On a lab the sum was 4.2 s, which leaves a shared host no margin.
