// Package planner chooses the batches of a migration and their order, and predicts what each state
// costs. The cost of a state is found by replaying call trees with one round trip added to each call
// that crosses the link. The package performs no I/O, and its results depend only on its arguments.
//
// The search adds 1.5 standard errors to each route's cost, so that it does not fit the noise of a small sample, and
// weights a background route by a quarter. Up to 13 nodes or constrained groups, it minimizes the product of the two mean
// costs exactly. Larger inputs get four runs of multilevel simulated annealing, and then shorter runs that bring more
// routes within their budget and raise neither cost by over 0.5%.
//
// If no plan with whole groups meets every budget, the search may also cut a dependency that exceeds an ordinary route's
// budget less than fivefold. Then, or if there is no tight dependency, the result is compared with a reference: the best of
// eight partitions by call count, in greedy order. Without a size limit, a plan that cuts groups must break no more
// budgets, or cost no more, than one that keeps them whole. With one, a plan that is worse than the reference in either
// cost is searched again, with any cut allowed.
//
// Without a batch count or a size limit, fewer than 20 batches are used where larger ones halve the excess over the
// budgets. A batch with under 2% of an average batch's calls joins a neighbor, up to twice the usual size, since its
// analysis could reach no verdict.
//
// Affinity rules hold the shifted sessions' mean and p99 within the route's budget, or within its cost before or after the
// batch if that is more. A rule ignores the case of the path, and cannot express a route parameter that is not exactly one
// segment. A callee in the same batch runs where its caller does, so a tree that would cross the link too often below its
// root is pinned whole.
//
// For each route over its budget, a plan has the responsible edges and states (degraded_routes), and the cost of the same
// batches with each of the twelve main causes served at both sites (remedies). worst_mean_ms and worst_route_ms are the
// highest added mean over all client requests, and of any one client route. pinned_call_share and pinned_service_count
// state what affinity keeps out of the partial stages.
package planner
