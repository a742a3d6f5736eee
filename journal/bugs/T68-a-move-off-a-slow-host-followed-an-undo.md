# T68: a move off a slow host added to the holds of a cutover and its undo

- **Found by** the run at full size, with a power loss during a cutover.
- **Symptom.** One database was held for 1.05 s by the cutover, 1.85 s by the undo, and 2.5 and 0.6 s by two moves that began 1 s later: 6.1 s within one command.
- **Cause.** A wait of 1 s ended the cooldown after a handoff at once, and the undo's own hold had caused such a wait.
- **Fix.** No move starts within 10 s of a handoff's hold, whether that moved or aborted.
- **Test.** `TestNoMoveAddsToTheHoldOfAnAbortedHandoff`, and the last case of `TestEachChangeOfPrimaryDoublesTheCooldownAndLongWaitsOnlyShortenIt`.
- **Cost.** A primary that a handoff has put on a slow host stays there for 10 s. A later move is not charged to a command that is still running.

## The first attempt gave up too early

In that run, 53 first attempts aborted because the final position was not confirmed in time, and each paid for a second hold. The timeout was at least 180 ms, while the phase took 173 ms at the median and 386 ms at the 90th percentile.
It includes a read of the site store, whose hosts had two cores. The least timeout is now 500 ms, which is above that of 17 of the 53. The reason names the store if only that is missing.
A dead target therefore costs the first attempt up to 320 ms more. The test is `TestAnOrderThatFailsFastWaitsForABusyStoreAndNamesOneThatIsDown`.
