package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// JobSignalPath and a job's name form the path of its JobSignal at each proxy's egress address.
const JobSignalPath = "/.well-known/siteshift/jobs/"

// GetJobSignalRequest is the request of GetJobSignal.
type GetJobSignalRequest struct {
	Job string `json:"job"`
	// HasPlan is set if the proxy holds a plan. A store without one has then been lost, and grants nothing.
	HasPlan bool `json:"has_plan,omitempty"`
}

// JobStatus says where a job may run.
type JobStatus struct {
	Name string `json:"name"`
	// ActiveSite is empty while the job moves.
	ActiveSite domain.Site `json:"active_site"`
	// Epoch increases each time that a site becomes the active site.
	Epoch domain.Epoch `json:"epoch"`
}

// JobSignal is a JobStatus as one site sees it.
type JobSignal struct {
	JobStatus
	Site     domain.Site `json:"site"`
	IsActive bool        `json:"active"`
	// LeaseSeconds, counted from when the request was sent, is the time for which no other site can
	// become active. It is 0 unless IsActive is set.
	LeaseSeconds float64 `json:"lease_seconds"`
}

// GetLease returns LeaseSeconds as a duration.
func (s JobSignal) GetLease() time.Duration {
	return time.Duration(s.LeaseSeconds * float64(time.Second))
}
