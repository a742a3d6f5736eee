# Lost results and the stall limit

## Problem

A resource may be held for 5 s in one cutover, retries and undo included. The agent reports each hold, but the report is
lost if the control leader crashes or the link fails. The next attempt then needs a budget without knowing what is left.

## Options

The numbers come from `TestRandomSchedulesAreSafeAndConverge`, which runs the real state machine and records against a
model that knows the true holds.

| Charge for a lost result | Result |
|---|---|
| Nothing | 5 of 1,000 schedules exceed 5 s. |
| The whole budget, against the forward half | Not built: every leader crash during a cutover would abort it. |
| The time from the order until the loss is noticed | At least 6 of 20,000 exceed 5 s. The guess was that a handoff that is still running reports to the next order. It may end before that order arrives. |
| The time until the next result, limited by the budgets | 2 of 20,000. A deposed primary went on holding while its successor started. |
| **The same, but the whole bound once the primary has changed** | 0 of 20,000. |

Each attempt gets half of what remains, so an undo always has something left. Summing the budgets of lost orders would
have used up a rollback's 5 s on a dead agent within a few retries. The bound now also uses the time between the orders,
and the leader probes an agent first, so an order that was never sent costs nothing.

The limit does not cover an order that the network delays until after its replacement has ended. Such an order can hold
writes, but cannot move a resource once its operation has a result.

On the lab, a cut between release and verdict made the agent report a hold of 5.1 s. That left the undo no budget, and the
batch stayed split after the heal. The stall limit does not cover that wait, so it now counts as the order's budget only.

## Another bug that the simulation found

A rollback that stopped at the stall limit reported its result while an unanswered order was still valid, and that order
moved the resource later (8 of 3,000 schedules). It now takes one more generation before it stops.

## Rules removed one at a time

| Removed | Failing schedules of 1,000 |
|---|---|
| Waiting for the records to reach the generation | 12 |
| A new generation for a rollback or an undo | 91 |
| Executing the other site's local rollbacks | 478 |
| The last generation of an abandoned rollback | 5 |
