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

// CopyStatus describes a copy that a replica sends to another one.
type CopyStatus struct {
	// Receiver is the agent of the new replica.
	Receiver string `json:"receiver"`
	// Reason says why the receiver needs a copy.
	Reason string `json:"reason"`
	// CopiedBytes and TotalBytes count uncompressed bytes, earlier attempts included.
	CopiedBytes uint64 `json:"copied_bytes"`
	TotalBytes  uint64 `json:"total_bytes"`
	// Rate is the uncompressed rate.
	Rate domain.Bandwidth `json:"bits_per_second"`
	// RemainingTime is an estimate, or 0 if there is none.
	RemainingTime time.Duration `json:"remaining_time,omitempty"`
	// Blocker says why the copy is not running.
	Blocker string `json:"blocker,omitempty"`
}

// LinkReport is the request of ReportLink. Its WAL rates are those after compression.
type LinkReport struct {
	Agent string `json:"agent"`
	// WALRate is the rate of the agent's streams to the other site.
	WALRate  domain.Bandwidth `json:"wal_rate,omitempty"`
	Copies   []CopyDemand     `json:"copies,omitempty"`
	Handoffs []HandoffDemand  `json:"handoffs,omitempty"`
	// IsHandoffActive is set while a resource of the agent is being handed over, in either direction.
	IsHandoffActive bool `json:"handoff_active,omitempty"`
	// IsSeeding is set while the agent has a copy that is admitted and not paused.
	IsSeeding bool `json:"seeding,omitempty"`
	// QueueDelay is that of LinkLoad, or nil if no probe has been answered.
	QueueDelay *time.Duration `json:"queue_delay,omitempty"`
}

// CopyDemand asks to copy a resource across the link.
type CopyDemand struct {
	Resource string `json:"resource"`
	// IsStarted is set once the copy has been admitted, also in an earlier attempt.
	IsStarted      bool             `json:"started,omitempty"`
	WALRate        domain.Bandwidth `json:"wal_rate,omitempty"`
	RemainingBytes uint64           `json:"remaining_bytes,omitempty"`
	// CopyRate is the predicted uncompressed rate of the rest of the copy.
	CopyRate domain.Bandwidth `json:"copy_rate,omitempty"`
}

// HandoffDemand asks to begin the handoff of a resource.
type HandoffDemand struct {
	Resource   string `json:"resource"`
	IsAdmitted bool   `json:"admitted,omitempty"`
	// IsInBatch is set if the handoff waits for the rest of its batch, whose holds are spaced by their rendezvous.
	IsInBatch bool `json:"in_batch,omitempty"`
	// IsLagging is set while its stream is paced, and so delays no other handoff.
	IsLagging bool `json:"lagging,omitempty"`
	// IsLaggingReturn is set while the stream of a rollback or an undo has to catch up.
	IsLaggingReturn bool             `json:"lagging_return,omitempty"`
	WALRate         domain.Bandwidth `json:"wal_rate,omitempty"`
}

// LinkGrant is the response of ReportLink. Its maps have one key for each resource of the report.
type LinkGrant struct {
	// IsPaused pauses every copy for a handoff.
	IsPaused bool                 `json:"paused,omitempty"`
	Copies   map[string]CopyGrant `json:"copies,omitempty"`
	// HandoffBlockers holds "" for a handoff that is admitted.
	HandoffBlockers map[string]string `json:"handoff_blockers,omitempty"`
	// IsWALYielding makes all WAL leave the link to the lagging returns, other than DeferredReturns.
	IsWALYielding   bool     `json:"wal_yielding,omitempty"`
	DeferredReturns []string `json:"deferred_returns,omitempty"`
	// IsDelayLocal means that the agent's queue delay is that of a slow host, since other agents' probes cross the link without it.
	IsDelayLocal bool `json:"delay_local,omitempty"`
}

// CopyGrant holds a copy's share of the seeding budget, or the reason that it has none.
type CopyGrant struct {
	Limit   domain.Bandwidth `json:"limit,omitempty"`
	Blocker string           `json:"blocker,omitempty"`
	// RemainingTime estimates when a copy that waits will end.
	RemainingTime time.Duration `json:"remaining_time,omitempty"`
}

// WALRetention describes the WAL that a PostgreSQL replica keeps for others.
type WALRetention struct {
	// Reader is the least advanced agent whose WAL the replica has, or "the other site". RetainedBytes is that WAL's size.
	Reader        string `json:"reader,omitempty"`
	RetainedBytes uint64 `json:"retained_bytes"`
	// RemainingBytes is the WAL that can be written before the replica must remove some that Reader lacks.
	// RemainingTime is how long that takes at the current rate, and at most a year.
	RemainingBytes uint64        `json:"remaining_bytes"`
	RemainingTime  time.Duration `json:"remaining_time"`
	// Blocker is set while writers are throttled, or no replication slot is free.
	Blocker string `json:"blocker,omitempty"`
}
