package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// PredictRequest is the request of PredictCommands. It holds advances, rollbacks and handoffs.
type PredictRequest struct {
	Commands []Command `json:"commands"`
}

// Predictions has an entry for each command of a PredictRequest.
type Predictions struct {
	Commands []Prediction `json:"commands"`
	Warnings []string     `json:"warnings,omitempty"`
}

// Prediction is the expected cost of one command.
type Prediction struct {
	Stalls []StallPrediction `json:"stalls,omitempty"`
	// Latencies starts with the state before the command, and has an entry for each of its steps.
	Latencies []LatencyPrediction `json:"latencies,omitempty"`
}

// maxEstimateNoise is the estimate that one delayed confirmation can give for a healthy resource.
const maxEstimateNoise = 500 * time.Millisecond

// AddEstimates takes the agent's estimate from dryRuns for each resource that has no recent handoff of its own, or
// that is now slower than twice the worst of them and than maxEstimateNoise.
func (p *Prediction) AddEstimates(dryRuns []HandoffReport) {
	for index, stall := range p.Stalls {
		for _, dryRun := range dryRuns {
			isHistoryValid := stall.Basis == stall.Resource && dryRun.PredictedStall <= max(2*stall.Worst, maxEstimateNoise)
			if dryRun.Resource == stall.Resource && dryRun.PredictedStall > 0 && !isHistoryValid {
				p.Stalls[index] = StallPrediction{Resource: stall.Resource, Destination: stall.Destination, Median: dryRun.PredictedStall, Basis: stall.Resource}
			}
		}
	}
}

// StallPrediction is the longest time that a request is expected to wait in a handoff.
type StallPrediction struct {
	Resource    string      `json:"resource"`
	Destination domain.Site `json:"destination"`
	// Median and Worst summarize SampleCount earlier handoffs. Without any, Median is a dry run's estimate, or zero.
	// Basis is the resource's name if these were its own, and otherwise its kind.
	Median      time.Duration `json:"median,omitempty"`
	Worst       time.Duration `json:"worst,omitempty"`
	SampleCount int           `json:"sample_count"`
	Basis       string        `json:"basis"`
}

// LatencyPrediction is the latency that the link adds in one state.
type LatencyPrediction struct {
	State            string  `json:"state"`
	MeanMilliseconds float64 `json:"mean_ms"`
	// Route is the client route whose p99 is highest among those over budget, or else among all. It is
	// empty if no route's p99 rises.
	Route              string  `json:"route,omitempty"`
	P99Milliseconds    float64 `json:"p99_ms"`
	BudgetMilliseconds float64 `json:"budget_ms"`
}
