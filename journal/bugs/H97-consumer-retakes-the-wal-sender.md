# H97: a change consumer took back the WAL sender that was freed for a standby

**Found by** a model tester.

**How it showed.** A consumer that retried every 10 ms had the sender again before the standby's next attempt.

**Cause.** The fix of H89 terminated a consumer once for each refusal.

**Fix.** For 5 s after a refusal, the agent also terminates each consumer that has connected later than that one.

**Test.** `TestAChangeConsumerThatReconnectsBeforeTheStandbyIsTerminatedAgain`.

**Cost.** Up to 200 queries a second for those 5 s. A second standby without a sender waits for their end.
