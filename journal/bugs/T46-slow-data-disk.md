# T46: a cutover to a slow data disk stopped writes for 53 s

- **Found by:** A model tester.
- **Symptom:** With fsyncs of 1.6 s outside the WAL at the target, the cutover exited 0, and six promotions in turn were abandoned.
- **Cause:** The prediction measured only the WAL's disk. The watch of the replay also ran while the agent flushed its own files, during which the server is idle.
- **Fix:** The target times an fsync in its data directory, and the prediction adds six of them. From 300 ms, the cutover is declined before any hold. The watch covers only the waits for the server.
- **Test:** `TestTheFlushesOfTheAgentAreNoStalledPromotion`, and the case of a slow data disk in `internal/agent/capacity`.
- **Cost:** One fsync a second at the target while a handoff is prepared. A target of the previous release reports no such time, and a rollback is never declined for it (R41).

## A rollback to such disks

- **Symptom:** No writable primary for 95 s, and in earlier runs up to 8 minutes.
- **Cause:** Only an uninterruptible sleep counted as a wait for the disk. FUSE, like the tester's seccomp filter, sleeps interruptibly in a flush, so each promotion was abandoned as idle.
- **Fix:** A process that sleeps in `fsync` or `fdatasync` waits for the disk. That needs the permission to trace it.
- **Test:** `TestAnInterruptibleFlushIsAWaitForTheDisk`.
- **Cost:** One more file is read for each sleeping process of a server that has missed a ping.

## The promotion itself

- **Symptom:** With flushes of 1.5 s, the one promotion still stopped writes for 12 s.
- **Fix:** A return waits up to 833 ms for the target's test flush, of which six make 5 s. While every one takes longer, the return is declined and repeated, and can [change its target](H128-one-member-undoes-a-batch.md). `--throttle-writes` accepts the stall.
  In the tester's script, the longest time without a write is now 0.03 s.
- **Test:** `TestAPromotionBeyondTheStallLimitDeclinesAReturnUnlessItThrottlesWrites`.
- **Cost:** Such a batch stays split until a disk recovers. A target of 8fd8432b reports at most 300 ms, and is never declined. Flushes just below the limit can still exceed 5 s with the hold.

A model reviewer found, by reading, that the forecast took no second sample during a backlog, so that one slow flush declined an attempt of an undo. It now samples until a flush is fast enough. No test covers that line.
