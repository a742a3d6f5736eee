# Predictions of a dry run

A dry run said only that it had found no blocker. An operator also needs the cost of the step, and a rollback had no dry run at all.

## Latency

| Option | Result |
|---|---|
| Store the plan file's `states` at `apply` | Not built. They cover only the planned order, so no rollback, no batch out of order and no single handoff, and an edit of the plan makes them wrong without notice. |
| Replay recent traces with the actual weights and owners | Chosen. On the lab it gave the plan's own mean in all 16 states, to the printed 0.1 ms. For a batch out of order it found a p99 of 27 ms against a budget of 18 ms, which the plan could not show. |

The price is that a cluster without OTLP gets no latency prediction. The replay is a call of its own, so one sample serves a whole `migrate --dry-run`.

## Stall

Three small databases were handed over 21 times in turn, each after a dry run, at 100 requests/s. The host was shared, at a load average of 110 to 160
on 32 cores, and the data was in memory. Holds ranged from 62 to 574 ms. The table evaluates each predictor on the last 20 of that one series.

| Predictor | Median error |
|---|---|
| The dry run's own catch-up time | Useless: its correlation with the hold was -0.01 |
| The upper median of the resource's own holds | 62% |
| Their median, which is chosen | 54% |
| The resource's last hold | 34% |
| The median of all databases' holds | 34% |

The longest earlier hold was exceeded in 3 of 20 handoffs. The noise of the host dominates these figures. Pooling wins here because the lab's databases are
alike; real ones differ in their transactions, so a resource's own history comes first. That choice is a judgement, and not measured.

The first version read the holds from the last 500 events. A dry run of 100 batches and 320 resources logs more than that, and would have
evicted its own input. The state now keeps the last 64 holds.
