# W19: a job ran at both sites (partly open)

- **Found by:** A model tester.
- **Symptom:** The command went on while its wrapper was paused, or in a descendant with its own session. After `control move --force` in a link cut, each site started it.
- **Cause:** Only the wrapper enforced the lease, and only on one process group. A revocation did not name the next site, so two home sites could each grant it to
  themselves. A forced move also trusted the job's site in a restored or empty store.
- **Fix:** A supervisor process is the command's parent and a child subreaper. It kills every descendant at a kernel timer, or when the wrapper ends.
  A revocation names its destination, and takes effect once the other site has stored it. A forced move revokes the jobs of an unverified store.
- **Test:** `TestOrphanInAnotherSessionIsKilled`, `TestDescendantInItsOwnSessionEndsWithTheJob`, `TestForcedMoveAtAnyStepOfAJobMoveRunsTheJobAtOneSite` and
  `TestForcedMoveOfALostStoreStartsNoJobWithoutTheOtherSite`.
- **Cost:** One more process of the executable for each job and hook. A rollback during a job's move starts the wait of 1.25 leases again, and needs the link.
  If the other site is gone, the operator says so with `--start-jobs`.
- **Open:** A process that is no descendant or belongs to another user, which an unprivileged wrapper can neither recognize nor stop. A descendant in its own session, if the supervisor gets SIGKILL:
  a second subreaper would only move that case to its own death. `TestKnownBugProcessThatADaemonStartsOutlivesTheJob` is the expected failure.
