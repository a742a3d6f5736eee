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
	// CoreCount is that of the sender's host, or zero to allow it one hold at a time.
	CoreCount int `json:"core_count,omitempty"`
	// HasEnded reports instead that the handoff is over.
	HasEnded bool `json:"has_ended,omitempty"`
}

// RendezvousResponse permits the hold, unless IsQueued asks for the request to be repeated.
type RendezvousResponse struct {
	IsQueued bool `json:"is_queued,omitempty"`
}
