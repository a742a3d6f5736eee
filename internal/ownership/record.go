package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// RecordFormatVersion is the version of the stored Record.
const RecordFormatVersion = 1

// firstEpoch is the epoch of a resource's first election. Timeline 1 belongs to initdb.
const firstEpoch domain.Epoch = 2

// Role is a site's relation to a resource.
type Role string

// The roles.
const (
	// RoleOwner accepts writes, or is electing the primary that will.
	RoleOwner Role = "owner"
	// RoleReleased has offered the resource to the other site and awaits its decision.
	RoleReleased Role = "released"
	// RoleFollower replicates from the other site.
	RoleFollower Role = "follower"
)

// Incarnation identifies one uninterrupted run of a replica. It changes whenever the agent or the
// server restarts unexpectedly, because the disk may have been replaced in between.
type Incarnation uint64

// Record is one site's stored state of one resource. It changes only through Apply.
type Record struct {
	FormatVersion int `json:"format_version"`
	// Version counts the changes to this site's record.
	Version uint64       `json:"version"`
	Epoch   domain.Epoch `json:"epoch"`
	Role    Role         `json:"role"`
	// Primary is the agent that accepts writes or, at a follower, takes the stream from the other
	// site. It is empty during an election.
	Primary     string      `json:"primary,omitempty"`
	Incarnation Incarnation `json:"incarnation,omitempty"`
	// LastPrimary is the primary before the running election.
	LastPrimary string `json:"last_primary,omitempty"`
	// ReadoptionEpoch is that of the first election after an adoption that followed a detach and found no data.
	ReadoptionEpoch domain.Epoch `json:"readoption_epoch,omitempty"`
	// ElectedPosition is where the log of the last election's winner ended. Only the audit log reads it.
	ElectedPosition domain.Position `json:"elected_position,omitzero"`
	// SealedIncarnation is the primary whose release was refused, in the epoch that follows the refusal.
	// Nobody has written since it did, so it may keep a cache's contents if it is elected.
	SealedIncarnation Incarnation `json:"sealed_incarnation,omitempty"`
	// MinPosition is the position that the site had when it last accepted the resource. No replica
	// behind it may be promoted.
	MinPosition domain.Position `json:"min_position,omitzero"`
	// SealedPosition is the end of the log that the site last handed over. Nothing after it was saved.
	SealedPosition domain.Position   `json:"sealed_position,omitzero"`
	Generation     domain.Generation `json:"generation,omitempty"`
	// HighestUsedEpoch is the highest epoch that a handoff has armed, aborted or decided here.
	HighestUsedEpoch domain.Epoch     `json:"burned_epoch,omitempty"`
	Reservation      EpochReservation `json:"arm,omitzero"`
	Release          Release          `json:"release,omitzero"`
	// Decision is this site's latest decision on a release.
	Decision ReleaseDecision `json:"verdict,omitzero"`
	// Detached marks a resource that siteshift has given back. Its primary never changes again.
	Detached bool `json:"detached,omitempty"`
	// Finalized is set at the owner once the other site is closed. Only a takeover by that site, which has not heard of it, clears it.
	Finalized bool `json:"finalized,omitempty"`
	// FinalizedAlone has the same effect on this resource, but the other site stays open for the rest.
	FinalizedAlone bool `json:"finalized_alone,omitempty"`
	// Closed is set at a follower that has learned of either. Its servers never start again.
	Closed bool `json:"closed,omitempty"`
	// Unverified marks a record that was restored from a backup and may be out of date. It admits
	// no change until the agents have verified it.
	Unverified bool `json:"unverified,omitempty"`
	// Initialized is set by the first verification. Agents do not act on a record without it, since
	// a new record may stand in a store that has lost its disks.
	Initialized bool      `json:"initialized,omitempty"`
	Takeovers   Takeovers `json:"takeovers,omitzero"`
	// WaitsForBothSites is set at the owner while its replies wait for the other site's flush, and at the follower while
	// it holds every write that the owner has confirmed.
	WaitsForBothSites bool `json:"waits_for_both_sites,omitempty"`
	// IsWaitEnded is set at a follower whose owner may stop waiting for a detach. It rules out WaitsForBothSites until the role changes.
	IsWaitEnded bool `json:"is_wait_ended,omitempty"`
}

// EpochReservation is a follower's undertaking to decide on the release of one epoch within a timeout.
type EpochReservation struct {
	AttemptID   uint64        `json:"attempt_id"`
	Epoch       domain.Epoch  `json:"epoch"`
	Incarnation Incarnation   `json:"incarnation"`
	Timeout     time.Duration `json:"timeout"`
}

// Release is an owner's offer of a resource, whose log ends at Position, under a new epoch.
type Release struct {
	Epoch    domain.Epoch    `json:"epoch"`
	Position domain.Position `json:"position"`
	// TargetVersion is the version of the follower's record that armed Epoch. No earlier record can
	// hold the decision.
	TargetVersion uint64 `json:"target_version"`
}

// ReleaseDecision is a follower's final answer to the release of one epoch.
type ReleaseDecision struct {
	Epoch    domain.Epoch `json:"epoch"`
	Accepted bool         `json:"accepted"`
}

// NewRecord returns the record of a resource that the site store has never seen.
func NewRecord(isSourceSite bool) Record {
	if isSourceSite {
		return Record{FormatVersion: RecordFormatVersion, Version: 1, Epoch: firstEpoch, Role: RoleOwner}
	}
	return Record{FormatVersion: RecordFormatVersion, Version: 1, Role: RoleFollower}
}

// GetRoute returns the route that the record of site implies, or the zero route if site is a
// follower. A released site stays the route until the decision, since its gate holds the sessions.
func (r Record) GetRoute(site domain.Site) domain.Route {
	if r.Role != RoleOwner && r.Role != RoleReleased {
		return domain.Route{}
	}
	return domain.Route{Epoch: r.Epoch, Site: site, Agent: r.Primary}
}

// IsElecting reports whether the site owns the resource and has no primary.
func (r Record) IsElecting() bool { return r.Role == RoleOwner && r.Primary == "" }

// getNextEpoch returns the lowest epoch above every epoch that the site has used or reserved.
func (r Record) getNextEpoch() domain.Epoch { return max(r.Epoch, r.HighestUsedEpoch) + 1 }

// isVerified reports whether agents may act on the record.
func (r Record) isVerified() bool { return r.Initialized && !r.Unverified }

// findDecision returns the decision that r, a record of the other site, implies for release.
func (r Record) findDecision(release Release) (decision ReleaseDecision, decided bool) {
	epoch := release.Epoch
	if r.Version < release.TargetVersion || r.Takeovers.Won.Epoch > epoch {
		return decision, false
	}
	if r.Role != RoleFollower && r.Epoch >= epoch {
		return ReleaseDecision{Epoch: epoch, Accepted: true}, true
	}
	return ReleaseDecision{Epoch: epoch}, r.Role == RoleFollower && r.Decision.Epoch >= epoch
}

// hasSamePrimary reports whether both records name the same primary in the same epoch.
func (r Record) hasSamePrimary(other Record) bool {
	return r.Epoch == other.Epoch && r.Primary == other.Primary && r.Incarnation == other.Incarnation
}
