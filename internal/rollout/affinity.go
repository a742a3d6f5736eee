package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// maxDroppedBaggageCount limits the edges without baggage in a merged report.
const maxDroppedBaggageCount = 64

// CanCorrectAffinity reports whether this site should measure the traffic now. Reading it loads the
// link, so it waits while resources move.
func (m Machine) CanCorrectAffinity(state State) bool {
	return state.Plan != nil && !state.IsFinalized && m.GetHomeSite(state) == m.Site && !slices.ContainsFunc(state.listRunning(), func(operation *Operation) bool {
		return operation.Phase == PhaseCutover || operation.Phase == PhaseReturn
	})
}

// CorrectAffinity stores corrections, unless the plan or the corrections have changed since basis.
func (m Machine) CorrectAffinity(site SiteState, basis State, corrections []domain.AffinityCorrection, observation Observation) SiteState {
	c := m.beginChange(site, observation)
	if !c.isWriter() || !reflect.DeepEqual(c.state.Plan, basis.Plan) ||
		!slices.Equal(c.state.Affinity, basis.Affinity) || slices.Equal(corrections, basis.Affinity) {
		return site
	}
	for _, correction := range corrections {
		switch {
		case slices.Contains(basis.Affinity, correction):
		case correction.IsPinned:
			c.logEvent(nil, "pinned %s to the owner of %s: %s", correction.GetKey(), correction.Store, correction.Reason)
		default:
			c.logEvent(nil, "unpinned %s: %s", correction.GetKey(), correction.Reason)
		}
	}
	c.state.Affinity = corrections
	return c.finishChange()
}

// MergeRoutingReports returns the sum of reports.
func MergeRoutingReports(reports []api.RoutingReport) api.RoutingReport {
	operations, dropped := map[domain.OperationKey]api.OperationTraffic{}, map[api.DroppedBaggage]uint64{}
	merged := api.RoutingReport{RemainingStreams: map[string]int{}, IsOtherSiteUnreachable: len(reports) > 0}
	for _, report := range reports {
		merged.IsOtherSiteUnreachable = merged.IsOtherSiteUnreachable && report.IsOtherSiteUnreachable
		for _, added := range report.Operations {
			sum := operations[added.GetKey()]
			added.Source, added.Target, added.Mirror = added.Source.Add(sum.Source), added.Target.Add(sum.Target), added.Mirror.Add(sum.Mirror)
			added.Trial = sum.Trial.Add(added.Trial)
			operations[added.GetKey()] = added
		}
		merged.SustainedFallbacks = append(merged.SustainedFallbacks, report.SustainedFallbacks...)
		for _, edge := range report.DroppedBaggage {
			dropped[api.DroppedBaggage{Caller: edge.Caller, Callee: edge.Callee}] += edge.CallCount
		}
		for batch, count := range report.RemainingStreams {
			merged.RemainingStreams[batch] += count
		}
	}
	merged.Operations = slices.Collect(maps.Values(operations))
	for edge, count := range dropped {
		edge.CallCount = count
		merged.DroppedBaggage = append(merged.DroppedBaggage, edge)
	}
	slices.SortFunc(merged.DroppedBaggage, func(x, y api.DroppedBaggage) int {
		return cmp.Or(cmp.Compare(y.CallCount, x.CallCount), cmp.Compare(x.Caller, y.Caller), cmp.Compare(x.Callee, y.Callee))
	})
	merged.DroppedBaggage = merged.DroppedBaggage[:min(len(merged.DroppedBaggage), maxDroppedBaggageCount)]
	return merged
}

func (c *change) sumRouting() api.RoutingReport {
	var reports []api.RoutingReport
	for _, report := range c.Reports {
		reports = append(reports, report.Routing)
	}
	return MergeRoutingReports(reports)
}

// describeRouting maps each batch to its pinned and unpinned operations and its remaining streams.
func (c *change) describeRouting(report api.RoutingReport) map[string]api.BatchRouting {
	batches := map[string]api.BatchRouting{}
	if c.state.Plan == nil {
		return batches
	}
	traffic, reasons := map[domain.OperationKey]api.OperationTraffic{}, map[domain.OperationKey]string{}
	for _, entry := range report.Operations {
		traffic[entry.GetKey()] = entry
	}
	batchOf := c.Inventory.IndexBatches(*c.state.Plan)
	for _, correction := range c.state.Affinity {
		reasons[correction.GetKey()] = correction.Reason
		if !correction.IsPinned {
			resource, _ := c.Inventory.FindResource(correction.Store)
			name := cmp.Or(batchOf[correction.Service], batchOf[resource.Name])
			batches[name] = api.BatchRouting{Unpinned: append(batches[name].Unpinned, correction)}
		}
	}
	for _, rule := range c.Inventory.ListAffinityRules(*c.state.Plan, c.state.Affinity) {
		pinned := api.PinnedOperation{OperationTraffic: traffic[rule.GetKey()], Store: rule.Store, Reason: cmp.Or(reasons[rule.GetKey()], "the plan has this rule")}
		pinned.Service, pinned.Operation, pinned.Trial = rule.Service, rule.Operation, api.TrialSample{}
		exercised, batch := pinned.Target.Add(pinned.Mirror), batches[rule.Batch]
		pinned.IsUntested = c.state.Batches[rule.Batch].Weight < fullWeight && exercised.RequestCount == exercised.ErrorCount
		batch.PinnedOperations = append(batch.PinnedOperations, pinned)
		batches[rule.Batch] = batch
	}
	for name, count := range report.RemainingStreams {
		batch := batches[name]
		batch.RemainingStreamCount = count
		batches[name] = batch
	}
	return batches
}

// addRoutingStatus adds to status what keeps calls from following the weights.
func (c *change) addRoutingStatus(status *api.Status) {
	report := c.sumRouting()
	batches := c.describeRouting(report)
	for index, batch := range status.Batches {
		status.Batches[index].BatchRouting = batches[batch.Name]
	}
	status.DroppedBaggage = report.DroppedBaggage
}

// warnAboutUntestedOperations names the pinned operations that the cutover will send to the target
// site for the first time.
func (c *change) warnAboutUntestedOperations(operation *Operation) {
	var names []string
	for _, pinned := range c.describeRouting(c.sumRouting())[operation.Command.Batch].PinnedOperations {
		if pinned.IsUntested {
			names = append(names, pinned.GetKey().String())
		}
	}
	if len(names) > 0 {
		warning := fmt.Sprintf("these pinned operations have never succeeded at site %s: %s", c.Inventory.TargetSite, joinNames(names))
		addWarning(operation, warning)
		c.logEvent(operation, "%s", warning)
	}
}
