package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// Status is the only message between nodes. It carries the sender's whole state, so a lost message
// is replaced by the next one, and each field that safety depends on names the epoch or the
// position that it speaks of.
type Status struct {
	Agent    string `json:"agent"`
	Sequence uint64 `json:"sequence"`
	// SentAt is a reading of the sender's monotonic clock. A receiver only compares it with others of that sender.
	SentAt   time.Duration   `json:"sent_at"`
	Position domain.Position `json:"position,omitzero"`
	Grant    Grant           `json:"grant,omitzero"`
	// GrantReceivedAt is sent by a primary. It is the arrival of its last grant, even a late one, on the clock of SentAt.
	GrantReceivedAt time.Duration `json:"grant_received_at,omitempty"`
	// PreviousSentAt is sent by a primary. It is the SentAt of its last status to the local peers, or 0 in release 8fd8432b.
	PreviousSentAt time.Duration `json:"previous_sent_at,omitempty"`
	// HostLoad and HostCapacity are the fields of the sender's Host.
	HostLoad     Load    `json:"host_load,omitempty"`
	HostCapacity float64 `json:"host_capacity,omitempty"`
	// SavedRank is ReplicaState.SavedRank.
	SavedRank domain.Position `json:"saved_rank,omitzero"`
	// MajorityPosition, IsWaiting and ExpectsWait are sent by a primary, from its ReplicaState.
	MajorityPosition domain.Position `json:"majority_position,omitzero"`
	IsWaiting        bool            `json:"is_waiting,omitempty"`
	ExpectsWait      bool            `json:"expects_wait,omitempty"`
	// SitePosition is sent by a primary. It is the lowest position of its site's replicas that could replace it.
	SitePosition domain.Position `json:"site_position,omitzero"`
	// StandbyLSN and Obstacle are sent by a follower's primary during a handoff. They are the replay
	// position of its best standby, and what keeps it from confirming a position that it has replayed.
	StandbyLSN domain.LSN `json:"standby_lsn,omitempty"`
	Obstacle   string     `json:"obstacle,omitempty"`
	Announcement
}

// Announcement is the part of a Status whose change is sent at once.
type Announcement struct {
	Incarnation Incarnation `json:"incarnation"`
	// Record is zero until the sender has read a verified record from its site store.
	Record Record `json:"record,omitzero"`
	// Leased is set while the sender holds a lease.
	Leased bool `json:"leased,omitempty"`
	// Renewed is set while grants for the sender's recent statuses reach it.
	Renewed bool `json:"renewed,omitempty"`
	// Ready is set while the sender's server has reached its goal.
	Ready    bool `json:"ready,omitempty"`
	Writable bool `json:"writable,omitempty"`
	// Disconnected is set while the sender fails to connect to its upstream, or has not advanced for ReplayStallTimeout.
	Disconnected bool         `json:"disconnected,omitempty"`
	DiskFull     bool         `json:"disk_full,omitempty"`
	Restart      RestartPhase `json:"restart,omitempty"`
	Rebuild      Rebuild      `json:"rebuild,omitzero"`
	// Damaged is set by a replica that cannot win an election against an intact one.
	Damaged bool `json:"damaged,omitempty"`
	// CatchingUp is set until a standby has caught up with an upstream at the other site.
	CatchingUp bool `json:"catching_up,omitempty"`
	// Suspects is set while the sender considers the primary of Record to have failed.
	Suspects bool `json:"suspects,omitempty"`
	// HandlesChecksums is set by every release that can rewind a replica without data checksums from one that has them, but 8fd8432b.
	HandlesChecksums bool `json:"handles_checksums,omitempty"`
	// Adopting is set while the sender has an Adoption.Primary.
	Adopting bool `json:"adopting,omitempty"`
	// Leaving is set while the sender's agent shuts down.
	Leaving bool           `json:"leaving,omitempty"`
	Promise Promise        `json:"promise,omitzero"`
	Request HandoffRequest `json:"request,omitzero"`
	// Replayed echoes the Position of the other site's Request once the sender, a standby, has replayed it.
	// Its change sends the standby's position at once.
	Replayed domain.Position `json:"replayed,omitzero"`
	// Confirmed echoes the Position of the other site's Request, once the sender has replayed it, a
	// majority of its site has flushed it, and the site could save a write after it.
	Confirmed domain.Position `json:"confirmed,omitzero"`
	Recovery  Recovery        `json:"recovery,omitzero"`
	// ElectionEpoch echoes the epoch that the other site is electing. It dates the sender's Position.
	ElectionEpoch domain.Epoch `json:"election_epoch,omitempty"`
	// Echo is the other site's Recovery.Nonce, once the sender has read its store after receiving it.
	Echo uint64 `json:"echo,omitempty"`
}

// Grant extends the lease of the primary that sent a status at SentAt.
type Grant struct {
	Epoch       domain.Epoch  `json:"epoch"`
	Incarnation Incarnation   `json:"incarnation"`
	SentAt      time.Duration `json:"sent_at"`
}

// Promise states that the sender no longer acknowledges the log, and that no lease that it granted
// is still valid, for any epoch below Epoch.
type Promise struct {
	Given    bool            `json:"given"`
	Epoch    domain.Epoch    `json:"epoch"`
	Position domain.Position `json:"position"`
	// CaughtUp is set if the sender still holds everything that it has ever acknowledged.
	CaughtUp  bool      `json:"caught_up,omitempty"`
	Empty     bool      `json:"empty,omitempty"`
	RemoteLog RemoteLog `json:"remote_log,omitzero"`
	DataState
	// FailedPromotionCount counts the sender's appointments that have not opened since the site was last writable.
	FailedPromotionCount int `json:"failed_promotion_count,omitempty"`
	// UnopenedStart, if set, is where the log ended before those appointments. Nothing after it was saved.
	UnopenedStart domain.Position `json:"unopened_start,omitzero"`
	// SuspectedIncarnation is that of the last primary, if the sender suspected it when the election began.
	SuspectedIncarnation Incarnation `json:"suspected_incarnation,omitempty"`
}

// HandoffRequest is what a primary asks of the other site during a handoff.
type HandoffRequest struct {
	AttemptID uint64 `json:"attempt_id"`
	// Position is to be confirmed.
	Position domain.Position `json:"position,omitzero"`
	// ArmEpoch is the lowest epoch to arm, or 0 if none is to be armed now.
	ArmEpoch   domain.Epoch  `json:"arm_epoch,omitempty"`
	ArmTimeout time.Duration `json:"arm_timeout,omitempty"`
	DryRun     bool          `json:"dry_run,omitempty"`
	// TargetChange is ignored by release 8fd8432b.
	TargetChange TargetChange `json:"target_change,omitzero"`
	// StallDuration is the sum of the order's holds and deferrals at the end of the seal, and 0 before it or in release 8fd8432b.
	StallDuration time.Duration `json:"stall_duration,omitempty"`
}

// Recovery describes a site whose store holds a new or restored record.
type Recovery struct {
	Active bool `json:"active"`
	// Finalized and FinalizedAlone are set if the sender knows of these marks of the record.
	Finalized      bool `json:"finalized,omitempty"`
	FinalizedAlone bool `json:"finalized_alone,omitempty"`
	// Nonce is sent by the agent that reconstructs the record, and returned as Echo.
	Nonce uint64 `json:"nonce,omitempty"`
	// Surveyed is set once every replica of the site has promised. Position is then the highest.
	Surveyed bool            `json:"surveyed,omitempty"`
	Position domain.Position `json:"position,omitzero"`
	// LastRoute is the newest Node.GetLastRoute of the sender's site.
	LastRoute domain.Route `json:"last_route,omitzero"`
	Takeovers Takeovers    `json:"takeovers,omitzero"`
}

// Message is a Status addressed to one agent.
type Message struct {
	To     string
	Status Status
}
