# T64: a cutover stopped watching a slow target

- **Found by** `TestACutoverToATargetThatIsTooSlowIsUndone`, which failed in three of four runs at 40 to 50% steal time.
- **Symptom.** The command exited with 0 just after the target's first replies, and reported a stall of 1.2 s.
- **Cause.** A hold that is longer than the clients' interval aligns their requests, so the replies come in bursts. A measurement settled after 100 ms without a slow reply, but since [the threshold of a slow request rose](../client-delay.md)
  to as much as 250 ms, the next requests did not count as slow yet.
- **Fix.** A request that follows a slow one in its session counts from 50 ms.
- **Test.** `TestAMeasurementDoesNotSettleBetweenTwoSlowRepliesToASession`.
- **Cost.** A command can wait for one more request of each held session.
