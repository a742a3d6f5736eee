# R41: a rollback exited with 0 without a writable primary

- **Found by** a model tester.
- **Symptom.** With fsyncs of 1.5 s at the source site, `batch rollback` exited with 0 after 5.8 s and reported a stall of 4.8 s. No write succeeded for 69 s.
- **Cause.** The agent reported a move 5 s after the verdict whether or not the target had opened, and the control plane checked only the records. The stall was the longest wait of one request, and a gate refuses each after 4.8 s.
- **Fix.** The result says that the target is closed. The command then waits for up to 30 s until a poll shows a writable primary, and warns with the time. Otherwise it exits with 5. A hold of over 5 s is the stall, with a warning.
- **Cost.** None for a target that opens within 5 s. If the link is cut meanwhile, the command only warns.
- **Test.** `TestAMoveIsDoneOnlyOnceItsDestinationHasAWritablePrimary`, `TestAMoveSaysWhetherItsTargetHasOpened` and `TestAHoldAboveTheLimitIsTheStallAlthoughEachRequestWasRefusedEarlier`. The tester's script now gets exit code 5 after 30.7 s.
- **Still open.** An order whose result is lost, or that an agent of 8fd8432b ran, is judged by the records alone. The outage itself remains: in four runs it lasted from 33 s to over 8 minutes.
  The script delays each fsync with a seccomp filter, in which a process sleeps interruptibly, so each promotion was abandoned as idle. In the longest run, a restarted server was then flushing its whole data directory. A really slow disk was not tried.
