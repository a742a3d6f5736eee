# T41, R38: `status` said reversible while every rollback failed

- **Found by** the run at full size, and by model testers (T45, T47).
- **Cause.** `reversible` followed only from conditions that can be polled, and ignored the attempts themselves. A new primary without findings also counted as having none.
- **Fix.** A batch is not reversible from a failed attempt to return until its resources are back, and the reason is that attempt's. Nor is it until a PostgreSQL primary has run its preflight, unless the handoff that made it the primary has within 30 s.
- **Test.** `TestABatchIsNotReversibleUntilAnAttemptToReturnSucceeds` and `TestBatchIsNotReversibleBeforeThePreflightOfAnElectedPrimary`.
- **Cost.** A moved batch is not reversible for about 2 s after a failover or an agent's restart, and for longer while the primary has a backlog. After a cause is gone, it stays so until the next attempt.
- **Left.** Nothing predicts the first failure of a cause that shows only in a hold ([T47](T47-busy-unlogged-table-blocks-a-rollback.md)). Long transactions abort no rollback, which terminates them, but they can abort an undo.
