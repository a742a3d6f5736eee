# Searching for batches and their order

## Problem

Choose an ordered partition of about 2,100 nodes that minimizes the worst state, for the mean and for the worst route, in a
few seconds. The exact cost is a replay of call trees, which is too slow for millions of moves.

The figures are from `bench/planner` on the six estates of seed 1, planned from one sample of a million spans and scored on
another. "Mean" and "route" are geometric means of the ratio to `gpmetis`, so lower is better. Each is one run; another
random stream moves a figure by about 0.02. The figures in `docs/planning.md` use other estate seeds.

## What made the problem smaller

With every operation of a batch pinned, a state at 5% or 20% costs what the state before the batch does. So the search
prices only the states between batches, and affinity rules are chosen afterwards. Calls inside a tight group are pruned from
the trees, after which most trees of a route are equal and merge.

## Changes, in order

| Change | Mean | Route |
|---|---|---|
| Linear arrangement, cut by dynamic programming, annealing of single units and flood-filled clusters | 1.01 | 0.51 |
| Multilevel clusters (half a batch down to single units), with batches that start 80% full | 0.89 | 0.49 |
| Half the steps, retuned (below) | 0.89 | 0.47 |
| Close only over dependencies whose *mean* exceeds the budget | 0.79 | 0.53 |
| Instead: two searches with full closure, two that may cut marginal dependencies; route weight 0.7 | 0.88 | 0.48 |
| Route weight 0.6, and choose among the four results by the full prediction, 5% and 20% included | 0.82 | 0.50 |
| Merge adjacent batches that fit (measured on seed 2) | unchanged | unchanged; 48 batches become 42 |

The first version froze: every batch filled up, so nearly every move broke the size limit, and edges stayed cut for twenty
states. It was slower than `gpmetis` and no better on the mean.

One parameter at a time, on four estates, from 0.820 and 0.711:

| Parameter | Mean | Route |
|---|---|---|
| No flood-filled clusters within a level | 0.880 | 0.709 |
| Cluster density divided by the square root of the sizes, not the sizes | 0.781 | 0.736 |
| Five times the temperature in the exact phase | 0.803 | 0.725 |
| Parallel edges weighted by their share of the chain, or almost in full (kept: the square root) | 0.836, 0.850 | 0.765, 0.706 |
| p-norm of 4, or of 16 (kept), instead of 8 | 0.836, 0.849 | 0.722, 0.667 |
| Ten times the temperature in the cluster phase | 0.835 | 0.831 |
| Full batches and no pressure toward even sizes | 0.832 | 0.715 |
| More reordering moves, more rounds, three times the exact phase | within 0.01 | within 0.01 |

So of the second row's two changes, the clusters gave nearly all; the pressure term is within the noise.

## What failed

**Half of `gpmetis` on the mean.** Seven times the steps gained 0.03. With closure off and the worst route ignored, the mean
reached only 0.75, and the worst route rose to 1.67. The baseline is strong on these estates: teams are natural parts, call
counts are a good proxy for sequential calls, and it gets slack, affinity rules and its best seed for each figure. No lower
bound was computed. A bound from each hub's callers looked too weak on paper to exclude a half.

**Never worse on both.** Closure and the worst route cost mean: without closure, the mean is 0.75 instead of about 0.85.
`gpmetis` cuts a rare route's 40 sequential calls for almost nothing (worst route 351 ms against 28 ms). In the monolith
estate, the monolith's batch holds either its databases or its busiest callers. The objective takes half the worst route for
1.47 times the mean there. Full closure was kept where it wins because a cut tight dependency is a broken p99 budget.

**The states at 5% and 20% under skewed traffic.** Affinity pins only what the budget needs, so a route with a quarter of the
traffic may add two round trips to a fifth of its requests. That raised the worst mean of `uneven-traffic` from 0.78 ms to
1.23 ms. Pinning more would remove it and leave the new site without traffic, so it stays.

**Checking predictions on a busy machine.** The first comparison with the lab, at 40 ms and 120 requests/s, had 46 of 72 route
states within one round trip, and a checkout baseline above a second. At 50 requests/s it had 65, and 57 at 9 ms. The load
average was 45 to 130 throughout, and many misses are faster than the baseline, which no crossing can cause.
