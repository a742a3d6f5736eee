# T44: a request waited for the queue and a whole hold

- **Found by** a model, by reading.
- **Symptom.** A request that had waited for 2 s in the admission queue could wait another 4.8 s for a primary before it got its error.
- **Cause.** [An earlier fix](three-findings-at-peak.md) left all time in the queue out of the hold's timeout, because an ordinary handoff had closed the sessions of queued expensive queries.
- **Fix.** Both share one deadline: 4.8 s from the arrival, or `queue_timeout` if that is longer. A request that leaves the queue with less than 2.5 s left keeps that much, which is one cutover's budget.
- **Cost.** A hold of over 2.5 s, as in a failover, now closes some sessions whose requests would have started a little later.
- **Test.** `TestTheQueueAndAHoldShareOneDeadline`. `TestTheWaitInTheQueueDoesNotCountTowardTheHoldTimeout` is unchanged, and has a `queue_timeout` of an hour.
- **Still open.** A request that the queue does not refuse has no deadline there. A cutover is declined while ordinary requests wait for 2.5 s, but expensive ones that wait for their turn do not count.

An order whose result is lost is charged its 2.5 s of holds, although it can defer long transactions for 1.25 s more. Charging 3.75 s would leave no retry 2.6 s after the order, so that the loss of a control leader
would undo a whole batch. The same agent therefore charges the next order the excess ([T58](T58-failover-of-a-silent-agent-is-undercharged.md)). If the lost order has moved the resource, the undo's agent needs that figure too.
The source's status carries it from the seal on, and the new primary charges it in the same way (`TestAnUndoIsChargedTheDeferralOfAMoveWhoseResultWasLost`). A source of 8fd8432b sends none.

That a hold of 4 s prevents an undo and one of 6 s does not is intended. The first still keeps the limit, and the return is repeated later. After the second, only the batch's consistency is left to restore.
