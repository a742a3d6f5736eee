# H45: `detach` hung on a direct logical consumer

**Found by** a model tester.

**Symptom.** The primary stayed in its shutdown for as long as the consumer ran.

**Cause.** The shutdown checkpoint waits until each logical WAL sender's client has confirmed everything.

**Fix.** WAL senders that remain 1 s into a shutdown are terminated.

**Test.** `TestAConsumerThatConfirmsNothingDoesNotBlockAShutdown`.

**Cost.** The consumer gets the rest after it reconnects.
