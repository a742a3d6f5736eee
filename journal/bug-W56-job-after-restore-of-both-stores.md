# W56: After a restore of both stores, a job ran at both sites in a lower epoch (partly open)

- **Found by:** A model tester.
- **Symptom:** Both backups preceded the job's move. North started it in epoch 1 while ridge still ran it in epoch 2, for 16 s.
- **Cause:** The two restored states verified each other, and kept the job's site and epoch.
- **Fix:** If a proxy's saved weights show that the backups are outdated, the home site revokes the job, waits out its lease, and skips 1,000 epochs.
  The other site does not start a job while it has a recovered rollback of its batch. Revoking after every restore would also stop jobs when only one site was restored.
- **Test:** `TestRestoreOfBothStoresRunsAJobAtOneSiteInAHigherEpoch`.
- **Cost:** The jobs pause for 1.25 leases after such a restore.
- **Open:** Only the proxies show that both backups are outdated, so nothing changes if all those of the home site are down, wiped or of d60c6e8.
  A second restore of the same backups repeats the epochs after the first. An epoch from the wall clock would avoid that, but can overflow the 32-bit column in which a job stores it.
  `TestKnownBugRestoreOfBothStoresWithoutProxiesLowersAJobsEpoch` is the expected failure.
- **Also open:** A second tester found two cases with running proxies. A site cannot tell that the other's state is a backup too. That needs a new field in the mirrored state, which was not tried for lack of time.
  If the other site's backup is newer and the job has moved there and back, its epoch falls for good (`TestKnownBugNewerBackupOfTheOtherSiteLowersAJobsEpoch`).
  If that site's proxies show no rollback, it runs the job of its backup until the revocation arrives (`TestKnownBugRestoredSiteStartsAJobBeforeTheHomeSiteRevokesIt`). One such run overlapped the home site's by 5 s.
