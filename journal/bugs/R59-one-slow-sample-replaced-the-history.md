# R59: one slow sample replaced a dry run's history

- **Found by** CI, in `TestRunbookLeadsFromThePlanToADetachedDatabase`. The dry run of a rollback predicted 188 ms for a database whose handoff had just taken 57 ms.
- **Cause.** The agent's estimate is three times one confirmation, plus 40 ms, and replaced the history from twice its worst hold. That confirmation took 49 ms, 0.1 s after the follower's primary had moved.
- **Fix.** The estimate must also exceed 0.5 s, which takes a confirmation of over 150 ms.
- **Cost.** A resource that has become slower, but stays under 0.5 s, is predicted by its history.
- **Test.** `TestOneDelayedConfirmationReplacesNoHistory`. The durations of the existing test were nanoseconds, and are scaled to tenths of a second with the same ratios.
