package api

import "siteshift.example/siteshift/internal/domain"

// ExternalLeaseDuration is how long a proxy uses an ExternalRoute after the last evidence that it is current.
const ExternalLeaseDuration = 3 * SnapshotHeartbeatInterval

// ExternalRoute says which site serves an external resource.
type ExternalRoute struct {
	Owner domain.Site `json:"owner"`
	// Epoch increases with each change of Owner.
	Epoch domain.Epoch `json:"epoch"`
	// IsHeld is set while new connections must wait.
	IsHeld bool `json:"held,omitempty"`
}

// ExternalStatus describes an external resource. Its Owner is empty after a loss of the stores, until a check has found it.
type ExternalStatus struct {
	Name string `json:"name"`
	ExternalRoute
	// Step is that of the running handoff, and Failure the last failure of a hook.
	Step    string `json:"step,omitempty"`
	Failure string `json:"failure,omitempty"`
}
