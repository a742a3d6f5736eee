# W19: a job ran at both sites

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

## The fix: the kernel ends the descendants

| Option | Outcome |
|---|---|
| `cgroup.kill` | Rejected on paper: it needs a delegated cgroup, which cron does not give, and a live process that writes to it. |
| A PID namespace | Rejected on paper: without root it needs a user namespace, which default container profiles and some distributions deny. It also changes the process ids, `/proc` and the apparent owner of files. |
| `PTRACE_O_EXITKILL`, inherited over fork and clone | Built. It needs no privilege, also under `ptrace_scope=1`. |

Go starts a child only with `PTRACE_TRACEME`, under which a tracee cannot stay stopped by `SIGSTOP`. So the supervisor detaches with a stop at the exec, and seizes it.

**Cost:** each signal, fork and exec waits for the supervisor. As in a user namespace, set-user-ID programs of an unprivileged job gain no privileges, which is what
removes the case of another user's process. `--untraced` gives the earlier behaviour. Hooks are not traced: they hold no lease, and may start daemons.

Work that a job hands to a daemon is no descendant under any mechanism, and is now an assumption in `guarantees.md`. Its expected failure was replaced by
`TestDescendantInItsOwnSessionEndsWithAKilledSupervisor`.
