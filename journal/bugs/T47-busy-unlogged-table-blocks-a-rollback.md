# T47: a busy unlogged table aborted every rollback

- **Found by:** A model tester, twice on a busy machine.
- **Symptom:** With 2,000 updates a second on 212 MB, each hold ended at its budget.
- **Cause:** One pass preceded the hold, which then had to send all that had changed during those seconds.
- **Fix:** The passes repeat while each finds under three quarters of the changes of the one before.
- **Test:** `TestACatchUpLeavesTheHoldOnlyTheChangesOfAShortPass`.
- **Cost:** A longer preparation. At 4,000 updates a second, the hold took 0.36 s against 0.48 s, and the rollback 9.2 s against 7.6 s, in one run each.
- **Left:** Neither build showed the bug on four cores, and on one core neither could move the table at all. Pages that change about as fast as they can be sent still block a rollback, and `status` shows that only [after the first attempt](T41-status-said-reversible-while-rollbacks-failed.md).
  Declining by the duration of the last pass was rejected: a pass is slower with writes flowing, so that would block rollbacks that succeed. `TestKnownBugTheHoldSendsATableThatChangesAsFastAsItIsSent` shows it.
