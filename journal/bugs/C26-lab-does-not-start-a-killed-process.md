# C26: the lab did not start a process that it had just killed

**Found by** CI, in `TestAnInventoryChangeIsSafeWithStaleNodes…`. The agent's log and pid file showed that the start had done nothing.

**Cause.** The kill saw a zombie and returned. The start then read the state `X`, which a process has while its parent reaps it, and took that for running. A loop over `/proc` saw that state in 327 of 3,000 exits.

**Fix.** `X` counts as exited.

**Test.** `TestAProcessThatIsBeingReapedHasStillExited`.
