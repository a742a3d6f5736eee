package inventory

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// Analysis configures the checks around each weight change.
type Analysis struct {
	// Stages are the weights through which a batch moves. The default is 5, 20 and 100.
	Stages []domain.Weight `yaml:"stages,omitempty"`
	// Soak is the shortest time for which a stage is observed. The default is 1 minute.
	Soak time.Duration `yaml:"soak,omitempty"`
	// Watch is the time for which a batch is observed at weight 100. The default is Soak.
	Watch time.Duration `yaml:"watch,omitempty"`
	// MinRequestCount is the number of shifted calls that a pass needs. The default is 200.
	MinRequestCount uint64 `yaml:"min_request_count,omitempty"`
	// TrialPercent is the share of requests whose pinned calls run at the target site during an analysis.
	// The default is DefaultTrialPercent.
	TrialPercent float64 `yaml:"trial_percent,omitempty"`
	// MaxTrialDuration limits the time for which a stage waits for trial calls. The default is 1 hour.
	MaxTrialDuration time.Duration `yaml:"max_trial_duration,omitempty"`
	// MaxErrorRateIncrease is a fraction of all calls. The default is 0.01.
	MaxErrorRateIncrease float64 `yaml:"max_error_rate_increase,omitempty"`
	// MaxLatencyRatio and LatencyMargin limit the latency at the target site. The defaults
	// are 1.25, and the largest latency budget plus two round trips.
	MaxLatencyRatio float64       `yaml:"max_latency_ratio,omitempty"`
	LatencyMargin   time.Duration `yaml:"latency_margin,omitempty"`
	// MaxLag limits the replication lag between the sites. The default is 3 s.
	MaxLag time.Duration `yaml:"max_lag,omitempty"`
	// MaxLinkDelay limits the queueing delay on the link. The default is 25 ms.
	MaxLinkDelay time.Duration `yaml:"max_link_delay,omitempty"`
	// RequiredInstances maps a service to the healthy instances that it needs for all its traffic. The
	// default is the number at the site that the traffic leaves.
	RequiredInstances map[string]int `yaml:"required_instances,omitempty"`
	Prometheus        Prometheus     `yaml:"prometheus,omitempty"`
	// TraceWindow is the time for which control nodes keep traces and edge counts. The default is 1 hour.
	TraceWindow time.Duration `yaml:"trace_window,omitempty"`
}

// Prometheus holds the queries that each analysis evaluates.
type Prometheus struct {
	URL string `yaml:"url,omitempty"`
	// TokenFile holds a bearer token. It is optional.
	TokenFile string  `yaml:"token_file,omitempty"`
	Queries   []Query `yaml:"queries,omitempty"`
}

// Query is a PromQL expression whose every value must lie between Min and Max.
type Query struct {
	Name       string   `yaml:"name"`
	Expression string   `yaml:"expression"`
	Min        *float64 `yaml:"min,omitempty"`
	Max        *float64 `yaml:"max,omitempty"`
}

const maxQueryCount = 32

func (v *validator) checkAnalysis() {
	v.checkStages()
	analysis := v.inv.Analysis
	durations := map[string]time.Duration{
		"soak": analysis.Soak, "watch": analysis.Watch, "max_trial_duration": analysis.MaxTrialDuration,
		"latency_margin": analysis.LatencyMargin, "max_lag": analysis.MaxLag, "max_link_delay": analysis.MaxLinkDelay,
	}
	for _, key := range slices.Sorted(maps.Keys(durations)) {
		v.checkValue("analysis."+key, durations[key].String(), durations[key] >= 0 && durations[key] <= 30*24*time.Hour, "a positive duration of at most 720h")
	}
	v.checkTrialPercent("analysis.trial_percent", analysis.TrialPercent)
	v.checkValue("analysis.max_error_rate_increase", fmt.Sprint(analysis.MaxErrorRateIncrease),
		analysis.MaxErrorRateIncrease >= 0 && analysis.MaxErrorRateIncrease < 1, "a fraction below 1, such as 0.01")
	v.checkValue("analysis.max_latency_ratio", fmt.Sprint(analysis.MaxLatencyRatio),
		analysis.MaxLatencyRatio == 0 || analysis.MaxLatencyRatio >= 1 && analysis.MaxLatencyRatio <= 1000, "1 to 1000")
	for _, name := range slices.Sorted(maps.Keys(analysis.RequiredInstances)) {
		field, count := "analysis.required_instances."+name, analysis.RequiredInstances[name]
		v.checkValue(field, name, v.inv.hasService(name), "a service of the inventory")
		v.checkValue(field, strconv.Itoa(count), count >= 0 && count <= 1e6, "0 to 1000000")
	}
	prometheus := analysis.Prometheus
	if len(prometheus.Queries) > 0 {
		v.checkEndpointURL("analysis.prometheus", prometheus.URL, prometheus.TokenFile)
	}
	v.checkValue("analysis.prometheus.queries", strconv.Itoa(len(prometheus.Queries)),
		len(prometheus.Queries) <= maxQueryCount, fmt.Sprintf("at most %d queries", maxQueryCount))
	for index, query := range prometheus.Queries {
		field := fmt.Sprintf("analysis.prometheus.queries[%d]", index)
		v.checkName(field+".name", "queries", query.Name)
		v.checkValue(field+".expression", query.Expression, query.Expression != "", "a PromQL expression")
		if query.Min == nil && query.Max == nil || query.Min != nil && query.Max != nil && *query.Min > *query.Max {
			v.addProblem(field, "needs min, max, or both with min at most max")
		}
	}
}

// checkEndpointURL does not repeat the URL in its message, since that may hold a credential.
func (v *validator) checkEndpointURL(field, text, tokenFile string) {
	if parsed, err := url.Parse(text); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		v.addProblem(field+".url", "is not an http:// or https:// URL")
	}
	if tokenFile != "" {
		v.checkDirectory(field+".token_file", tokenFile)
	}
}

func (inv *Inventory) hasService(name string) bool {
	return slices.ContainsFunc(inv.Services, func(service Service) bool { return service.Name == name })
}
