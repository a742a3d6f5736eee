# W56: After a restore of both stores, a job ran at both sites in a lower epoch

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

## The fix: two backups never verify each other

Each earlier fix used one more witness (the proxies' weights) to guess whether the backups were outdated, and each tester removed the witness.
The mirror now says whether its sender is verified. If neither site is, and either was restored, the home of the newer backup marks the state
unconfirmed, revokes every job and ends every operation. The other site verifies only against that state. `lostEpochCount`, `revokeOutdatedJobs`
and `hasSavedRollback` are gone.

| Option | Outcome |
|---|---|
| Both sites stay unverified until a command | Rejected on paper: without a writer, no result, approval or rollback of ownership can be stored. |
| A flag in the mirrored state | Built. |
| A rollback publishes all weights, the others as estimates | Rejected: an estimate would stand in for the weight. The snapshot has only that batch's weight and no plan, and the proxy merges it into what it has saved. |
| `confirm` without arguments accepts the estimates | Rejected: a script would make the backups authoritative again. |

A job's next epoch is at least the seconds since 2000. That exceeds every earlier one, since a move takes 1.25 s or more, and fits 31 bits until 2068.
It assumes that the wall clock is not behind that of the previous restore. A forced move of an unverified store and a recovered finalize use the same bound.

Two *empty* stores look like a new deployment. A proxy now keeps its plan if the site sends none, and its report then makes the state unconfirmed.
With both stores and all proxies' disks lost, nothing remains to tell the two apart.

**Cost:** after a restore of both stores, jobs stop until an operator acts, even if the backups were current. A shifting batch repeats its analysis.
**Tests:** `TestRestoreOfBothStoresRunsAJobAtOneSiteInAHigherEpoch` (25 cases, each restored twice) and `confirmation_test.go`.

A model tester found two gaps in the first version. Two empty stores granted the job in epoch 1 until a proxy's first report; the request for the signal now says
whether its proxy has a plan. And `control move --force` published a restored store's weights, since I had counted it as a confirmation; it is none.
