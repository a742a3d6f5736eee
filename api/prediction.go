package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// PredictCommands returns what commands would cost if they ran in order from the current state.
var PredictCommands = NewUnary[PredictRequest, Predictions]("/siteshift.v1.Operator/PredictCommands", Operator)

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

// StallPrediction is the time for which a handoff is expected to hold writes.
type StallPrediction struct {
	Resource    string      `json:"resource"`
	Destination domain.Site `json:"destination"`
	// Median and Worst summarize SampleCount earlier handoffs, and are zero if there was none. Basis is
	// the resource's name if these were its own, and otherwise its kind.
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
