# Revising a plan, and the default size of a batch

## Revision

A second search on the same traces moved 1,688 of 1,895 pending members, because many plans cost about the same.

Annealing from the previous plan with a price for each move was considered and not built: a finished search is not a local optimum of
another objective, so it could move members on equal input, and its moves have no single reason. A revision instead tries only moves
that join the two ends of a new dependency, and takes one only if a budget is then met.

On `bench/planner -seed 7 scale`, with 12 batches of which two are kept:

| Input | Members moved, of 1,802 | Routes over budget |
|---|---|---|
| The same traces | 0 | 0 |
| Another sample | 3 | 1 |
| That sample and 70 random edges (2%) of 1 to 8 calls | 71 | 17; 40 without the moves |

The drift check had asked for four new plans in a full-size run. It needed five requests as evidence, but scaled each trace by its
sampling probability, so one trace was enough. It now counts traces. On two other samples, it stopped no batch of plans with 6, 12 and 20.

## Defaults

The default kept every tight group whole. With one database that every team calls three times, that separated each entry service from
its team: 18 ms in the mean and 45 ms on a route, against 12 and 27 ms at 15 members a batch. It now gives 9.5 and 27 ms.

| Rule for cutting a group | Result |
|---|---|
| Whenever the score is lower | `chain`, seed 7: 20 broken budgets in place of 11, and a worst route of 37 ms in place of 27 |
| Only if no more budgets break, or both costs are no higher, than with whole groups | Chosen. It takes three more searches. |

Default plans of the first version and of this one, at seed 8, priced on their own traces:

| Estate | Batches | Worst mean, ms | Worst route, ms | Broken budgets |
|---|---|---|---|---|
| scale | 24; 10 | 4.70; 4.72 | 6.6; 6.4 | 0; 2 |
| hubs | 7; 6 | 3.34; 2.30 | 45.7; 31.5 | 78; 61 |
| shared-databases | 29; 8 | 1.05; 0.71 | 27; 21.2 | 50; 19 |
| giant-component | 28; 11 | 1.27; 1.26 | 18; 18 | 19; 18 |
| monolith | 31; 10 | 1.41; 1.17 | 18; 18 | 4; 0 |
| uneven-traffic | 15; 8 | 1.97; 1.13 | 42; 36 | 51; 28 |
| medium | 6; 5 | 1.24; 1.29 | 17.8; 15 | 4; 2 |
| power-law | 11; 10 | 3.14; 2.91 | 42; 38.3 | 120; 138 |
| chain | 15; 9 | 1.44; 1.09 | 18.3; 19.8 | 11; 6 |
| fan-out | 20; 9 | 3.90; 3.80 | 31.7; 23.6 | 34; 13 |

Larger batches give a part of these gains, which was not measured by itself.

## Fewer broken budgets

That table has plans that cost up to 8% more, or break more budgets, than the first version's. Two causes were found:

- With a size limit, the batches were often the same, and the mean differed by up to 4% only because fewer operations are pinned. `bench/planner compare`
  now gives both plans the same rules.
- The objective prices the size of each excess. A route with 2% of its requests just over the budget costs it almost nothing, so their number was left to chance.

A last phase now anneals with the number of such routes in the objective, the plan's worst costs as a hard ceiling, and half of its moves taken from the broken routes' trees.
On `power-law` with 150 members a batch, from 128 routes:

| Weight of the count; initial temperature | Routes over budget, in two runs |
|---|---|
| 0.3; 1 | 98, 101 |
| 1; 1 | 97, 97 |
| 1; 10 | 107, 104 |
| 3; 30 | 105, 106 |

On `scale`, the temperature 10 was best (8 routes to 3), so the phase tries several. Its first form, four long runs that might raise a cost by 0.2%, improved neither default plan,
probably because any move shifts the states at 5% and 20%, which a layout lacks. Two rounds of shorter runs with 0.5% give the figures in
[earlier-measurements.md](earlier-measurements.md#against-the-first-version). The default plan of `scale` still breaks 2 budgets at seed 8, against 0, and 2 at seed 9, against 7.

Keeping the first version's plan unless another is better in all three figures was not built. It would give up trades such as that of `fan-out` at seed 8: 11% on the mean, for 25% on the
worst route and 14 of 26 budgets.

## Affinity

Rules were chosen by pinning every operation and unpinning from the root down. A pinned leaf without store calls then counted as a
crossing, and got its caller pinned. The choice now starts from the operations that are cheaper at the source, and ends by removing redundant rules.

That gives 4% to 16% fewer rules on the nine shapes, but hardly more traffic at 5%. On the scale estate at seed 1, 1,061 services get no shifted
call, before and after. The ingress takes one of a route's two round trips and its database the other, so any further store call in 1% of
its requests pins the root, and the callees follow the root. Only trial calls or a larger budget can test those services.
