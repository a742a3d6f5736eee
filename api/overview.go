package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// Overview is what the dashboard shows beyond the rest of a Status.
type Overview struct {
	SourceSite       domain.Site      `json:"source_site"`
	TargetSite       domain.Site      `json:"target_site"`
	RequiresApproval bool             `json:"requires_approval,omitempty"`
	Services         []ServiceStatus  `json:"services,omitempty"`
	RunningCommands  []RunningCommand `json:"running_commands,omitempty"`
	Link             LinkStatus       `json:"link"`
	Forecast         Forecast         `json:"forecast,omitzero"`
}

// Forecast holds the earliest dates at which the remaining batches can move.
type Forecast struct {
	Time time.Time `json:"time"`
	// Deadline is the end of the last allowed day, or zero.
	Deadline time.Time `json:"deadline,omitzero"`
	// End assumes one batch at a time, and ParallelEnd that all batches without a conflict move together.
	End         time.Time `json:"end"`
	ParallelEnd time.Time `json:"parallel_end"`
	// UnestimatedResources are still to be copied, and the dates lack the time for that.
	UnestimatedResources []string `json:"unestimated_resources,omitempty"`
	// Restriction says what forbids a step now, and Opening when the next may start.
	Restriction string    `json:"restriction,omitempty"`
	Opening     time.Time `json:"opening"`
	Freezes     []Period  `json:"freezes,omitempty"`
	// Batches are in plan order.
	Batches []BatchForecast `json:"batches,omitempty"`
}

// Period is a range of time.
type Period struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// BatchForecast dates one batch.
type BatchForecast struct {
	Name   string   `json:"name"`
	Owners []string `json:"owners,omitempty"`
	// Remaining reaches from the next step to the end of the last soak, with one batch at a time. It is zero once the batch has moved.
	Remaining Period `json:"remaining,omitzero"`
	// Blockers are what keeps the batch from its next step, apart from the calendar.
	Blockers []string `json:"blockers,omitempty"`
}

// ServiceStatus describes one service.
type ServiceStatus struct {
	Name            string `json:"name"`
	Batch           string `json:"batch,omitempty"`
	RunsAtBothSites bool   `json:"runs_at_both_sites,omitempty"`
	// Instances lacks a site whose proxies have not reported the service.
	Instances map[domain.Site]InstanceCount `json:"instances,omitempty"`
}

// RunningCommand is a command that has no result yet.
type RunningCommand struct {
	Command
	Phase          string    `json:"phase"`
	PhaseStartedAt time.Time `json:"phase_started_at"`
}

// LinkStatus describes the traffic between the sites.
type LinkStatus struct {
	Bandwidth  domain.Bandwidth `json:"bandwidth_bits_per_second"`
	RTT        time.Duration    `json:"rtt"`
	QueueDelay time.Duration    `json:"queue_delay"`
	// WALRates and SeedingRates are keyed by the sending site.
	WALRates     map[domain.Site]domain.Bandwidth `json:"wal_bits_per_second"`
	SeedingRates map[domain.Site]domain.Bandwidth `json:"seeding_bits_per_second"`
	Crossings    []Crossing                       `json:"crossings,omitempty"`
}

// Crossing is the recent rate of the calls from one site to a service or resource at the other.
type Crossing struct {
	From           domain.Site `json:"from"`
	Callee         string      `json:"callee"`
	CallsPerSecond float64     `json:"calls_per_second"`
}

// LatencyHistory holds one measurement for each recent state of the migration, oldest first.
type LatencyHistory struct {
	FormatVersion int            `json:"format_version"`
	States        []StateLatency `json:"states,omitempty"`
}

// BaselineState names the state in which every weight is 0.
const BaselineState = "start"

// StateLatency compares the predicted and the measured latency under one assignment of weights.
type StateLatency struct {
	// ID identifies the weights. Name is BaselineState, or batches and weights such as "checkout@20".
	ID         string         `json:"id"`
	Name       string         `json:"name"`
	MeasuredAt time.Time      `json:"measured_at"`
	Routes     []RouteLatency `json:"routes"`
	// PreviousName is that of the state which was measured last before this one was entered.
	PreviousName string `json:"previous_name,omitempty"`
}

// RouteLatency describes the traced requests of one route.
type RouteLatency struct {
	Route       string `json:"route"`
	IsCritical  bool   `json:"critical,omitempty"`
	SampleCount int    `json:"sample_count"`
	// Measured is the duration of the root span. PredictedAdded is the part of it that the planner's
	// model attributes to the link, and BudgetMilliseconds the limit of that part.
	Measured           LatencySummary `json:"measured"`
	PredictedAdded     LatencySummary `json:"predicted_added"`
	BudgetMilliseconds float64        `json:"budget_ms"`
	// StandardErrorMilliseconds is the standard error of the measured mean.
	StandardErrorMilliseconds float64 `json:"standard_error_ms"`
	// Baseline is the route in the last measurement of BaselineState before this one, if there was any.
	Baseline *RouteLatency `json:"baseline,omitempty"`
	// Previous is Measured in the state StateLatency.PreviousName, if the route was measured there.
	Previous LatencySummary `json:"previous,omitzero"`
	// PreviousStandardErrorMilliseconds is StandardErrorMilliseconds in that state.
	PreviousStandardErrorMilliseconds float64 `json:"previous_standard_error_ms,omitempty"`
}

// LatencySummary summarizes a distribution.
type LatencySummary struct {
	MeanMilliseconds float64 `json:"mean_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
}
