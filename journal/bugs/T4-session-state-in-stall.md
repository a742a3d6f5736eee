# Session state crossed the link in the stall

- **Found by:** A model tester.
- **Symptom:** At 100 Mbit/s, 200 sessions with 250 statements each waited for over 6 s, or were closed. With only differences sent in the hold, 78
  were still closed on the way back.
- **Cause:** The preparation ended after 10 s, whatever was left, and proxies abandoned redirects that queued for 1 s.
- **Fix:** The preparation goes on while it sends 4 MiB in 10 s, and waits for its frames to leave. A live gate is not abandoned after 1 s. In one
  run, the slowest write then took 0.95 s and no session was closed.
- **Test:** `TestAPreparationContinuesWhileItSendsMuchState`, `TestAPreparationThatHasSentLargeStatementsReportsProgress`, `TestAProxyWaitsForTheLateRedirectOfALiveGate`.
- **Cost:** Such a handoff, a rollback included, prepares for up to 90 s. What is left then still crosses in the stall.

## A link that cannot carry the state

At 4.5 Mbit/s, with 80 sessions of 1 MB, no session's state arrived within the first 10 s, so the preparation ended. The handoff exited with 0, and every write then hung
until its client's timeout of 60 s. A cutover is now declined if its preparation ends at the 90 s, or with 4 MiB unanswered. The same run exited with 3, and its slowest write took 0.1 s.
At 100 Mbit/s it still moves, with a slowest write of 0.5 s. The test is `TestAPreparationThatEndsWithMuchUnansweredStateReportsIt`.

That limit first counted only the six sessions in flight, so with smaller ones 80 writers timed out and the command exited with 0. A session that the preparation has not
reached now counts with the median size of the others (`TestAPreparationCountsTheStateOfSessionsThatItHasNotReached`). That also declines a cutover whose target logs
that much state in too slowly. A repeated command reuses the connections.

## One rule

The limit of 4 MiB left 1 MiB at 1 Mbit/s for the stall, and a rollback ignored it. The gate does not know the link's capacity, but it knows its own rate, which also covers slow
logins. The preparation now continues while it completes any session, and state is left for the stall only if that rate, or 64 KiB/s, carries it in 1 s. Otherwise no write is
held. A cutover is declined, and a return is ordered again and reuses its connections. A rollback that has prepared for 90 s closes the remaining sessions, as it closes
transactions that do not end.

The cost is that many slow logins now lengthen the preparation in place of the stall. The tests are `TestAPreparationReportsEveryStateThatWouldStallASlowLink`,
`TestStateIsLeftForTheStallOnlyIfTheMeasuredRateCarriesItInTime` and `TestARollbackClosesOnlyTheSessionsWhoseStateHasNotArrived`. The slow link was not run again in a lab.
