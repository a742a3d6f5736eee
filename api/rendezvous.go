package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// RendezvousRequest reports that the preparation of Resource has ended, and asks for permission to hold its writes.
type RendezvousRequest struct {
	Generation domain.Generation `json:"generation"`
	Resource   string            `json:"resource"`
	// Count, Timeout and Group are those of the order's ownership.Rendezvous.
	Count   int           `json:"count"`
	Timeout time.Duration `json:"timeout,omitempty"`
	Group   string        `json:"group,omitempty"`
	// Hosts are the distinct machines that the hold loads.
	Hosts []string `json:"hosts,omitempty"`
	// CoreCount is that of the sender's host, or zero to start one hold at a time there.
	CoreCount int `json:"core_count,omitempty"`
	// IdleCoreCount is the number of holds that may overlap on that host, if they start one after another.
	IdleCoreCount int `json:"idle_core_count,omitempty"`
	// HasEnded reports instead that the handoff is over. Count is then zero if it may have held writes.
	HasEnded bool `json:"has_ended,omitempty"`
}

// RendezvousResponse permits the hold, unless IsQueued asks for the request to be repeated.
type RendezvousResponse struct {
	IsQueued bool `json:"is_queued,omitempty"`
}

// PreparationReport says that the handoff of Resource is running, so that the rest of its batch goes on waiting for it.
type PreparationReport struct {
	Generation domain.Generation `json:"generation"`
	Resource   string            `json:"resource"`
}
