# H196: a draining proxy cut the calls that it had accepted late

- **Found by** a model tester, who tried to break the fix of [D110](D110-drain-closes-a-pool-in-use.md).
- **Symptom.** A restart failed 3 of 40 calls of 7 s, which a client had sent on its pooled connections.
- **Cause.** That fix accepts calls for up to 5 s of a drain, whose limit stayed at 10 s.
- **Fix.** The limit grows by the time for which the drain has accepted calls beyond its first 500 ms.
- **Cost.** The drain of an HTTP listener can take 14.5 s.
- **Test.** `TestARequestThatADrainAcceptsLateHasTheWholeTimeout`. The tester's script failed none of 40 calls.
