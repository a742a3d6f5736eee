package api

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// ReplicationStatus describes the stream from a resource's primary to the other site.
type ReplicationStatus struct {
	// IsStreaming is set while the other site is connected and has a copy to apply the stream to.
	IsStreaming bool `json:"streaming"`
	// LagBytes is the size of the log that the other site has not replayed.
	LagBytes uint64 `json:"lag_bytes"`
	// Lag is the age of the oldest write that the other site has not replayed. Its resolution is
	// 0.5 s for PostgreSQL and 2 s for Redis. It keeps growing while the stream is down.
	Lag time.Duration `json:"lag"`
	// WriteRate is the rate at which the log grows, before compression.
	WriteRate domain.Bandwidth `json:"write_bits_per_second"`
	// LinkRate is the rate at which the compressed stream crosses the link.
	LinkRate domain.Bandwidth `json:"link_bits_per_second"`
	// HandoffBlocker says what a running handoff is waiting for while writes flow.
	HandoffBlocker string `json:"handoff_blocker,omitempty"`
}

// LinkLoad is one agent's view of the link.
type LinkLoad struct {
	// RTT is the lowest round-trip time of the last 30 s, or 0 if no probe has been answered.
	RTT time.Duration `json:"rtt"`
	// QueueDelay is the median time above RTT that recent probes took. It reflects all traffic on the
	// link, in both directions, whoever sends it.
	QueueDelay time.Duration `json:"queue_delay"`
	// WALRate and SeedingRate are what this agent sends.
	WALRate     domain.Bandwidth `json:"wal_bits_per_second"`
	SeedingRate domain.Bandwidth `json:"seeding_bits_per_second"`
}
