package intake

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	// minLatencySampleCount is the number of requests below which a route is not compared.
	minLatencySampleCount = 10
	// The baseline keeps more routes than the other states, which are compared with it.
	maxStateRouteCount    = 12
	maxBaselineRouteCount = 200
	maxLatencyStateCount  = 64
	returnSuffix          = " again"
)

// CompareLatencies returns the measured and the predicted latency of the client routes, for a sample
// that was taken under weights. Critical routes come first, then those that the link costs most.
// advanceOrder maps each batch to a number that is higher if it has advanced later.
func (s *Sample) CompareLatencies(
	inv *inventory.Inventory, plan domain.Plan, weights map[string]domain.Weight, advanceOrder map[string]uint64, roundTripTime time.Duration,
) (api.StateLatency, error) {
	// A root span does not include the hop from the ingress, so the prediction must not either.
	withoutIngress := *inv
	withoutIngress.Ingress = inventory.Ingress{}
	state := nameState(plan, weights, advanceOrder)
	graph, model, err := s.buildModel(&withoutIngress, roundTripTime)
	if err != nil {
		return state, err
	}
	predicted, err := model.PredictState(plan, weights)
	if err != nil {
		return state, err
	}
	for index, route := range graph.Routes {
		if cost := predicted.Routes[index]; !route.Background && len(route.Durations) >= minLatencySampleCount {
			measured, standardError := summarizeDurations(route.Durations)
			state.Routes = append(state.Routes, api.RouteLatency{
				Route: fmt.Sprintf("%.200s", cost.Route), IsCritical: cost.Critical, SampleCount: len(route.Durations),
				Measured: measured, StandardErrorMilliseconds: standardError,
				PredictedAdded: api.LatencySummary{
					MeanMilliseconds: cost.MeanMilliseconds, P99Milliseconds: cost.P99Milliseconds,
				}, BudgetMilliseconds: cost.BudgetMilliseconds,
			})
		}
	}
	if len(state.Routes) == 0 {
		return state, ErrNoTraffic
	}
	slices.SortStableFunc(state.Routes, func(x, y api.RouteLatency) int { return slices.Compare(rankRoute(y), rankRoute(x)) })
	limit := maxStateRouteCount
	if state.Name == api.BaselineState {
		limit = maxBaselineRouteCount
	}
	state.Routes, state.MeasuredAt = state.Routes[:min(len(state.Routes), limit)], time.Now().UTC()
	return state, nil
}

func rankRoute(route api.RouteLatency) []float64 {
	rank := []float64{0, route.PredictedAdded.MeanMilliseconds * float64(route.SampleCount), float64(route.SampleCount)}
	if route.IsCritical {
		rank[0] = 1
	}
	return rank
}

// nameState names weights by their shifting batches, or else by the last moved one. It adds the resources that
// are not where the weights imply, which have separate batches in the plan of a rollout.Placement.
func nameState(plan domain.Plan, weights map[string]domain.Weight, advanceOrder map[string]uint64) api.StateLatency {
	var begun, shifting, separate []string
	var lastMoved string
	var lastOrder uint64
	for _, batch := range plan.Batches {
		weight := weights[batch.Name]
		if resource, isSeparate := strings.CutPrefix(batch.Name, rollout.SeparateBatchPrefix); isSeparate {
			begun, separate = append(begun, batch.Name), append(separate, resource)
			continue
		}
		if weight == 0 {
			continue
		}
		stage := fmt.Sprintf("%s@%d", batch.Name, weight)
		begun = append(begun, stage)
		if weight < 100 {
			shifting = append(shifting, stage)
		} else if advanceOrder[batch.Name] >= lastOrder {
			lastMoved, lastOrder = stage, advanceOrder[batch.Name]
		}
	}
	name := cmp.Or(strings.Join(shifting, ", "), lastMoved, api.BaselineState)
	if len(separate) > 0 {
		name += " except " + strings.Join(separate, ", ")
	}
	return api.StateLatency{ID: fmt.Sprintf("%016x", xxhash.Sum64String(strings.Join(begun, "\x00"))), Name: fmt.Sprintf("%.200s", name)}
}

// summarizeDurations needs at least two durations. It also returns the standard error of the mean.
func summarizeDurations(durations []time.Duration) (_ api.LatencySummary, standardErrorMilliseconds float64) {
	count := float64(len(durations))
	var mean, variance float64
	for _, duration := range durations {
		mean += float64(duration) / count
	}
	for _, duration := range durations {
		variance += (float64(duration) - mean) * (float64(duration) - mean) / (count - 1)
	}
	p99 := slices.Sorted(slices.Values(durations))[(len(durations)*99+99)/100-1]
	convertToMilliseconds := func(nanoseconds float64) float64 { return math.Round(nanoseconds/1000) / 1000 }
	return api.LatencySummary{
		MeanMilliseconds: convertToMilliseconds(mean), P99Milliseconds: convertToMilliseconds(float64(p99)),
	}, convertToMilliseconds(math.Sqrt(variance / count))
}

// AddStateLatency appends measured in place of an earlier measurement of its state. A return to a state other than
// the baseline is a state of its own, so that the step which first reached it keeps its figures. Past the limit it
// drops the oldest state other than the baseline.
func AddStateLatency(states []api.StateLatency, measured api.StateLatency) []api.StateLatency {
	AttachBaselines(states)
	index := slices.IndexFunc(states, func(state api.StateLatency) bool { return state.ID == measured.ID })
	if index >= 0 && index < len(states)-1 && measured.Name != api.BaselineState {
		measured.ID, measured.Name = measured.ID+returnSuffix, measured.Name+returnSuffix
	}
	if len(states) > 0 {
		attachPrevious(&measured, states[len(states)-1])
	}
	states = append(slices.DeleteFunc(states, func(state api.StateLatency) bool { return state.ID == measured.ID }), measured)
	if len(states) > maxLatencyStateCount {
		oldest := slices.IndexFunc(states, func(state api.StateLatency) bool { return state.Name != api.BaselineState })
		states = slices.Delete(states, oldest, oldest+1)
	}
	return states
}

// attachPrevious compares measured with last, or with what last was compared with if that is the same state.
func attachPrevious(measured *api.StateLatency, last api.StateLatency) {
	isRepeat := last.ID == measured.ID
	if measured.PreviousName = last.Name; isRepeat {
		measured.PreviousName = last.PreviousName
	}
	measured.Routes = slices.Clone(measured.Routes)
	for _, before := range last.Routes {
		if index := slices.IndexFunc(measured.Routes, func(route api.RouteLatency) bool { return route.Route == before.Route }); index >= 0 {
			route := &measured.Routes[index]
			if route.Previous, route.PreviousStandardErrorMilliseconds = before.Measured, before.StandardErrorMilliseconds; isRepeat {
				route.Previous, route.PreviousStandardErrorMilliseconds = before.Previous, before.PreviousStandardErrorMilliseconds
			}
		}
	}
}

// AttachBaselines gives each route of the states after the baseline its Baseline. That must precede any replacement of
// the baseline, so that a past state keeps its figures.
func AttachBaselines(states []api.StateLatency) {
	var baseline []api.RouteLatency
	for _, state := range states {
		for index, route := range state.Routes {
			if match := slices.IndexFunc(baseline, func(before api.RouteLatency) bool { return before.Route == route.Route }); match >= 0 {
				state.Routes[index].Baseline = &baseline[match]
			}
		}
		if state.Name == api.BaselineState {
			baseline = state.Routes
		}
	}
}
