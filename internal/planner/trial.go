package planner

import (
	"cmp"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

// minCriticalShare is the share of a critical route's requests that must call an operation to make it
// critical. Waiting for trial calls of a rarer one would delay a cutover for days.
const minCriticalShare = 0.05

// trialTotals sums the calls that one affinity rule matches. costs is weighted by calls a second.
type trialTotals struct {
	costs      distribution
	isCritical bool
}

// predictTrialCosts returns the entries of domain.Plan.TrialCosts.
func (m *Model) predictTrialCosts(plan domain.Plan) ([]domain.TrialCost, error) {
	r, err := m.newReplayer(plan)
	if err != nil {
		return nil, err
	}
	totals := make([]trialTotals, len(plan.Affinity))
	for batch := range int32(len(plan.Batches)) {
		r.weights[batch], r.trialBatch = r.inventory.GetStages()[0], batch
		for _, index := range r.batchRoutes[batch] {
			r.addTrialCalls(&m.routes[index], totals)
		}
		r.weights[batch] = fullWeight
	}
	var costs []domain.TrialCost
	for index, total := range totals {
		rate := sumValues(total.costs)
		if rate == 0 {
			continue
		}
		for roundTrips := range total.costs {
			total.costs[roundTrips] /= rate
		}
		costs = append(costs, domain.TrialCost{
			Service: plan.Affinity[index].Service, Operation: plan.Affinity[index].Operation, Critical: total.isCritical,
			AddedMean:      time.Duration(total.costs.getMean() * float64(m.roundTripTime)).Round(time.Microsecond),
			AddedP99:       time.Duration(total.costs.getP99()) * m.roundTripTime,
			CallsPerSecond: cmp.Or(roundToThousandths(rate), rate),
		})
	}
	return costs, nil
}

// isOnTrial reports whether call is pinned, and belongs to trialBatch. A service at both sites belongs to
// the batch of the store that it follows.
func (r *replayer) isOnTrial(call *callgraph.Call) bool {
	store := r.storeOf[call.Operation]
	if r.trialBatch == noBatch || store == noNode {
		return false
	}
	return r.batchOf[call.Node] == r.trialBatch || r.nodes[call.Node].runsAtBothSites && r.batchOf[store] == r.trialBatch
}

func (r *replayer) addTrialCalls(current *route, totals []trialTotals) {
	requestShares := map[int32]float64{}
	for _, tree := range current.trees {
		isCalled := map[int32]bool{}
		for position := range tree.Calls {
			if call := &tree.Calls[position]; r.isOnTrial(call) {
				rule := r.ruleOf[call.Operation]
				totals[rule].costs.addShare(r.replayCall(tree.Calls[position:], noNode, true), tree.Share*current.rate)
				isCalled[rule] = true
			}
		}
		for rule := range isCalled {
			requestShares[rule] += tree.Share
		}
	}
	for rule, share := range requestShares {
		totals[rule].isCritical = totals[rule].isCritical || current.isCritical && share >= minCriticalShare
	}
}

// Coverage says how much of the estate the affinity rules keep out of the steps to 5% and 20%.
type Coverage struct {
	// PinnedCallShare is the share of a shifted session's calls to the services of a batch that stay at the source site.
	PinnedCallShare float64 `json:"pinned_call_share"`
	// PinnedServiceCount counts the traced services for which that share is 1.
	PinnedServiceCount int `json:"pinned_service_count"`
}

func (m *Model) measureCoverage(plan domain.Plan) (coverage Coverage, err error) {
	r, err := m.newReplayer(plan)
	if err != nil {
		return coverage, err
	}
	rates, shiftedRates := make([]float64, len(m.nodes)), make([]float64, len(m.nodes))
	var visitCall func(calls []callgraph.Call, batch, caller int32, isCallerAtTarget bool, rate float64)
	visitCall = func(calls []callgraph.Call, batch, caller int32, isCallerAtTarget bool, rate float64) {
		call := &calls[0]
		isAtTarget := r.runsAtTarget(call, caller, isCallerAtTarget)
		if r.batchOf[call.Node] == batch && r.operations[call.Operation].isRouted {
			rates[call.Node] += rate
			shiftedRates[call.Node] += rate * float64(convertToInteger(isAtTarget))
		}
		for child := int32(1); child < call.Size; child += calls[child].Size {
			visitCall(calls[child:], batch, call.Node, isAtTarget, rate)
		}
	}
	for batch := range int32(len(plan.Batches)) {
		r.weights[batch] = r.inventory.GetStages()[0]
		for _, index := range r.batchRoutes[batch] {
			for _, tree := range m.routes[index].trees {
				visitCall(tree.Calls, batch, noNode, false, tree.Share*m.routes[index].rate)
			}
		}
		r.weights[batch] = fullWeight
	}
	for index, rate := range rates {
		coverage.PinnedServiceCount += convertToInteger(rate > 0 && shiftedRates[index] == 0)
	}
	if total := sumValues(rates); total > 0 {
		coverage.PinnedCallShare = roundToThousandths(1 - sumValues(shiftedRates)/total)
	}
	return coverage, nil
}
