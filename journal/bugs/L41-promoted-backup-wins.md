# L41: a promoted backup on the primary's host won an election

**Found by** a model tester.

**How it showed.** After a site restart with such a directory, clients read 0 of 200 saved rows.

**Cause.** The fix of L5 looked for a stray timeline only on a host that had last run a standby.

**Fix.** A timeline above those in the management file is stray on every host, also with `standby.signal`, unless it has an epoch marker. A backup may bring its own
management file, so the election also ignores a timeline that no epoch has reached, if the other two replicas have data.

**Test.** `TestATimelineThatTheManagementFileLacksIsStrayUnlessItHasAnEpochMarker`; `TestATimelineThatNoEpochHasReachedDoesNotWinEvenIfItsAgentTrustsIt`.

**Cost.** None.
