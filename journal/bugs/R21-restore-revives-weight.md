# R21: Restoring both stores revived a rolled-back weight

- **Found by:** A model tester.
- **Symptom:** Both backups had weight 100, and a rollback followed. After both stores were restored, all traffic returned to the rolled-back build, and `status` listed no problem.
- **Cause:** `adoptPeerState` verified a restored state against the other site's alone, even if that was restored too. Only the proxies' saved snapshots knew the later weight.
- **Fix:** A proxy reports its weights while its site is unverified. In the write that verifies the site, each lower weight of the newest report becomes a local rollback.
  So does an equal one, if an outdated backup has a running advance of that batch. A batch stores the routing version of its last increase, so that a proxy that only missed an advance rolls nothing back.
  A batch that d60c6e8 had advanced lacked that version, and in the simulation such a proxy lowered it from 100 to 5. The times of the stored operations now bound it.
- **Test:** `TestRestoreOfBothStoresKeepsALaterRollback` in the simulation and in the lab, `TestRestoreOfBothStoresResumesNoPreemptedAdvance` and `TestRestoreIgnoresAProxyThatMissedAnAdvance`.
  `TestRestoreIgnoresAProxyThatMissedAnAdvanceOfAnEarlierRelease` and `TestRestoreOfBothStoresKeepsTheRollbackOfAnAdvanceOfAnEarlierRelease` cover the upgrade.
- **Cost:** One optional field each in the proxy's report and the migration state. A new or restored store waits up to 4 s for a proxy that is down.
  Routing versions follow the wall clock, so the sites' clocks must differ by less than the time between two changes of a weight.
  Nothing is recovered if every proxy is down, wiped or of an earlier release. A later advance is not recovered (R23).
