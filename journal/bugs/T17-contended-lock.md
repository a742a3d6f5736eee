# A contended lock aborted handoffs

- **Found by:** A model tester.
- **Symptom:** Four clients that took turns on one advisory lock made most drains time out.
- **Cause:** The gate held the idle holder's unlock, while the drain waited for the lock's waiters.
- **Fix:** While other sessions are undrained, the holder of an awaited lock may go on, and so may `COMMIT PREPARED` and `ROLLBACK PREPARED`.
- **Test:** `TestADrainLetsAnIdleSessionReleaseALockThatOthersAwait`.
- **Cost:** The drain lasts until the queue of waiters has ended, with a capture after each step.
