# T16: A rollback stopped with a split batch once its 5 s were used up

- **Found by:** A model tester.
- **Symptom:** It did not complete in an overloaded soak, and nothing continued it.
- **Cause:** Each aborted handoff holds writes, and one command may hold them for 5 s in all.
- **Fix:** After an abort, the next attempt gets up to 2.5 s instead of half of the remainder. A rollback or an undo that has used up its 5 s still ends with exit code 5,
  and the home site then starts a new one by itself: after 1 minute, and at doubling intervals of up to 64 minutes.
- **Test:** `TestReturnAfterAnAbortedAttemptGetsAFullBudgetWhileTheStallLimitAllows` and `internal/rollout/repeat_test.go`.
- **Cost:** Each repeat is a cutover of its own, and may hold writes for another 5 s with no operator present. `migrate pause` suspends the repeats.
  The undo of a `resource handoff` is not repeated, nor that of an advance which leaves an earlier handoff in place.
