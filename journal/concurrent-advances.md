# Concurrent advances

**Problem.** One advance ran at a time, and a trial can take an hour, so forty teams shared one queue.

Lifting the refusal was not enough. Reading found five places that assumed one advance:

| Assumption | Change |
|---|---|
| Every routing change reset every batch's counters in the proxies, so ten batches would have restarted each other's samples | A batch that is being analyzed keeps its counters for one `api.BatchStep`. The weight alone was rejected as that identity: a proxy that misses a rollback and the next advance would mix two builds. |
| Sums skipped the proxies that lacked the newest routing version, so an analysis could see no traffic for a moment and end without a verdict | They count for the batches whose step they have |
| One slot for Prometheus results, one advance in its hooks | One for each advance |
| One slot for the drift check, with a timeout of 5 s | Steps queue for it. That is also what makes each check see the other batches' weights. |
| An abort rolled back the first advance | It rolls back all, and its result waits for all |

| Decision | Rejected | Why |
|---|---|---|
| The planner stores the conflicts in the plan | The control node derives them from live traces | Not every cluster receives traces, and a reviewer can read a plan. The drift check still judges each step on live traffic. |
| A conflict is a set of batches, and is omitted if others cover its pairs | A list of pairs | 500 batches have 125,000 pairs, and a plan is limited to 4 MiB. |
| A hand-written plan has no conflicts; a plan of the released planner has all | All unknown pairs conflict | Without traces, concurrency could never be used. The worst case of a missing conflict is a needless rollback. |
| One batch hands over at a time | Batches without a common host do so together | Every handoff needs the link to drain, and takes seconds beside soaks of minutes. |
| A conflicting advance queues | It is declined | Scripts of forty teams would poll. |

A model that tested this on a lab found two faults of the first queue. A rollback that was declined and retried for ever blocked every other cutover, so failed transfers no longer count.
And the hooks before a cutover ran before the wait, which would have drained ten batches at once, so they now run inside the batch's turn.

The dashboard's calendar uses the same conflicts and the planner's own rule for dates (`Inventory.ScheduleSteps`). It is computed from the status and not from traces, so it works
without them, and lacks the time of copies that have not started. A step's latency is compared with the state that was measured last before it, and that is stored with it:
comparing neighbours in the list would mislabel steps after a rollback, which reorders the list.
