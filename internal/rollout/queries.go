package rollout

import (
	"time"

	"siteshift.example/siteshift/api"
)

// QueryRequest asks the caller to evaluate the inventory's Prometheus queries for one analysis.
type QueryRequest struct {
	ID       StepID
	Batch    string
	Services []string
	Soak     time.Duration
}

// QueryResults maps the ID of a QueryRequest to one check for each query. It is replaced, and never modified.
type QueryResults map[StepID][]api.Check

// ListQueryRequests returns the request of each running analysis, if this site is the home site.
func (m Machine) ListQueryRequests(state State) (requests []QueryRequest) {
	if m.GetHomeSite(state) != m.Site || len(m.Inventory.Analysis.Prometheus.Queries) == 0 {
		return nil
	}
	for _, operation := range state.listRunning() {
		if name := operation.Command.Batch; operation.Phase == PhaseAnalysis || state.isInEarlyWatch(operation) {
			weight := state.Batches[name].Weight
			requests = append(requests, QueryRequest{ID: StepID{operation.Command.ID, weight}, Batch: name, Services: m.listRoutedServices(state.Plan, name), Soak: m.getSoak(weight)})
		}
	}
	return requests
}

func (c *change) checkQueries(operation *Operation) []api.Check {
	checks, isAnswered := c.Queries[StepID{operation.Command.ID, c.state.Batches[operation.Command.Batch].Weight}]
	switch {
	case len(c.Inventory.Analysis.Prometheus.Queries) == 0:
		return nil
	case !isAnswered:
		return []api.Check{buildCheck("prometheus", "", []string{"Prometheus has not answered yet"})}
	default:
		return checks
	}
}
