# D6: Redis sessions blocked handoffs

- **Found by:** A model tester.
- **Symptom:** An idle `WATCH` or a subscriber that read nothing aborted every handoff. After 8dfd4ee, a waiting `BRPOP` declined
  every dry run.
- **Cause:** Each counted as in flight.
- **Fix:** Since 8dfd4ee a `WATCH` expires. A subscriber that is still behind after 250 ms is closed, and a dry run skips what a
  hold interrupts.
- **Test:** `TestRedisIdleWatchIsNamedAndFailsOnlyItsOwnExec`, `TestRedisSubscriberThatReadsNothingDoesNotBlockTheDrain`,
  `TestRedisBlockingCommandDoesNotDeclineADryRun`.
- **Cost:** Such a subscriber lengthens the hold by 250 ms.
