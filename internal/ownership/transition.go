package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

const finalizedReason = "the resource is finalized, and stays at its site"

// TransitionKind selects the change that a Transition requests.
type TransitionKind string

// The transition kinds. Control nodes request RaiseGeneration, Finalize, FinalizeAlone, TakeOver and AdvanceLostSite; agents request the others.
const (
	// Read changes nothing, and returns the current record.
	Read TransitionKind = "read"
	// RaiseGeneration stops handoffs that were ordered under a lower generation from releasing.
	RaiseGeneration TransitionKind = "raise_generation"
	// Finalize keeps the resource at the owning site for good, and ends replication to the other.
	Finalize TransitionKind = "finalize"
	// FinalizeAlone does the same while the other site stays open.
	FinalizeAlone TransitionKind = "finalize_alone"
	// Close records at the follower that the other site has finalized the resource.
	Close TransitionKind = "close"
	// StartElection removes the owner's primary and takes a new epoch of at least Epoch. Incarnation, if
	// set, is a standby that has the whole log of a sealed primary.
	StartElection TransitionKind = "start_election"
	// Appoint ends an election, or replaces the primary of a follower.
	Appoint TransitionKind = "appoint"
	// ArmEpoch reserves an epoch of at least Reservation.Epoch at a follower.
	ArmEpoch TransitionKind = "arm"
	// ReleaseOwnership is the owner's commit point of a handoff.
	ReleaseOwnership TransitionKind = "release"
	// AbortRelease competes with ReleaseOwnership for the record, and marks Epoch as used.
	AbortRelease TransitionKind = "abort"
	// AcceptRelease makes the armed follower the owner.
	AcceptRelease TransitionKind = "accept"
	// RefuseRelease competes with AcceptRelease for the record, and marks Epoch as used.
	RefuseRelease TransitionKind = "refuse"
	// ApplyReleaseDecision applies the other site's decision to a released record.
	ApplyReleaseDecision TransitionKind = "settle"
	// Verify replaces a new or restored record with Basis.
	Verify TransitionKind = "verify"
	// Detach is the commit point of giving a resource back.
	Detach TransitionKind = "detach"
	// Reset makes a detached record new again, for another adoption. It then has the marks Takeovers.
	Reset TransitionKind = "reset"
	// TakeOver makes the site the owner without a release. Epoch is the last one that the other site is known to have used.
	// With EmptiesCache, a site that is the owner already begins an election.
	TakeOver TransitionKind = "take_over"
	// AdvanceLostSite sets the phase of the site that has lost the resource in a takeover.
	AdvanceLostSite TransitionKind = "advance_lost_site"
	// AcceptTakeover records the other site's takeover, or its new phase.
	AcceptTakeover TransitionKind = "accept_takeover"
	// StartWaiting and StopWaiting change Record.WaitsForBothSites.
	StartWaiting TransitionKind = "start_waiting"
	StopWaiting  TransitionKind = "stop_waiting"
	// EndWaiting sets Record.IsWaitEnded.
	EndWaiting TransitionKind = "end_waiting"
)

// Transition is a requested change to a Record. Each kind reads only the fields that it needs.
type Transition struct {
	Kind TransitionKind `json:"kind"`
	// Basis is the record that the requester acted on.
	Basis        Record            `json:"basis,omitzero"`
	Epoch        domain.Epoch      `json:"epoch,omitempty"`
	Agent        string            `json:"agent,omitempty"`
	Incarnation  Incarnation       `json:"incarnation,omitempty"`
	Generation   domain.Generation `json:"generation,omitempty"`
	Position     domain.Position   `json:"position,omitzero"`
	Reservation  EpochReservation  `json:"arm,omitzero"`
	Release      Release           `json:"release,omitzero"`
	Decision     ReleaseDecision   `json:"verdict,omitzero"`
	Takeover     TakeoverMark      `json:"takeover,omitzero"`
	Takeovers    Takeovers         `json:"takeovers,omitzero"`
	EmptiesCache bool              `json:"empties_cache,omitempty"`
	IsSourceSite bool              `json:"is_source_site,omitempty"`
}

// Apply returns the record after transition. If the transition is rejected, it returns the record
// unchanged and the reason. The caller stores the result by compare-and-swap if it differs from
// the record that was read, and evaluates Apply again if the swap fails.
func (r Record) Apply(transition Transition) (Record, error) {
	if transition.Kind == Read {
		return r, nil
	}
	apply, known := transitionFunctions[transition.Kind]
	if !known {
		return r, fmt.Errorf("unknown transition kind %q", transition.Kind)
	}
	if r.Unverified && transition.Kind != Verify {
		return r, errors.New("the record was restored from a backup, and the agents have not verified it yet")
	}
	if r.Detached && slices.Contains([]TransitionKind{StartElection, ReleaseOwnership, ArmEpoch}, transition.Kind) {
		return r, errDetached
	}
	next := r
	if err := apply(&next, transition); err != nil {
		return r, fmt.Errorf("%s rejected: %w", transition.Kind, err)
	}
	if next.IsWaitEnded = next.IsWaitEnded && next.Role == RoleFollower; next != r {
		next.Version = max(r.Version, next.Version) + 1
	}
	return next, nil
}

var transitionFunctions = map[TransitionKind]func(*Record, Transition) error{
	RaiseGeneration:      (*Record).raiseGeneration,
	Finalize:             (*Record).finalizeOwnership,
	FinalizeAlone:        (*Record).finalizeOwnership,
	Close:                (*Record).closeFollower,
	StartElection:        (*Record).startElection,
	Appoint:              (*Record).appointPrimary,
	ArmEpoch:             (*Record).armEpoch,
	ReleaseOwnership:     (*Record).releaseOwnership,
	AbortRelease:         (*Record).abortRelease,
	AcceptRelease:        (*Record).acceptRelease,
	RefuseRelease:        (*Record).refuseRelease,
	ApplyReleaseDecision: (*Record).applyReleaseDecision,
	Verify:               (*Record).verifyRecord,
	Detach:               (*Record).detachResource,
	Reset:                (*Record).resetRecord,
	TakeOver:             (*Record).takeOver,
	AdvanceLostSite:      (*Record).advanceLostSite,
	AcceptTakeover:       (*Record).acceptTakeover,
	StartWaiting:         (*Record).changeWaiting,
	EndWaiting:           (*Record).endWaiting,
	StopWaiting:          (*Record).changeWaiting,
}

// checkBasis requires role, and the same epoch and primary as the requester saw.
func (r *Record) checkBasis(role Role, basis Record) error {
	if r.Role != role {
		return fmt.Errorf("role is %s, expected %s", r.Role, role)
	}
	if !r.hasSamePrimary(basis) {
		return fmt.Errorf("epoch is %d with primary %q, expected epoch %d with primary %q", r.Epoch, r.Primary, basis.Epoch, basis.Primary)
	}
	return nil
}

func (r *Record) raiseGeneration(t Transition) error {
	r.Generation = max(r.Generation, t.Generation)
	return nil
}

func (r *Record) finalizeOwnership(t Transition) error {
	if r.Role != RoleOwner || !r.isVerified() {
		return fmt.Errorf("role is %s, expected a verified %s", r.Role, RoleOwner)
	}
	r.Finalized, r.FinalizedAlone = r.Finalized || t.Kind == Finalize, r.FinalizedAlone || t.Kind == FinalizeAlone
	return nil
}

func (r *Record) startElection(t Transition) error {
	if err := r.checkBasis(RoleOwner, t.Basis); err != nil {
		return err
	}
	r.removePrimary(t.Epoch)
	r.SealedIncarnation = t.Incarnation
	return nil
}

// removePrimary begins an election in a new epoch of at least minEpoch.
func (r *Record) removePrimary(minEpoch domain.Epoch) {
	r.Role, r.Epoch, r.LastPrimary = RoleOwner, max(r.getNextEpoch(), minEpoch), cmp.Or(r.Primary, r.LastPrimary)
	r.Primary, r.Incarnation, r.SealedIncarnation = "", 0, 0
}

func (r *Record) appointPrimary(t Transition) error {
	if t.Basis.Role != RoleFollower && !t.Basis.IsElecting() {
		return fmt.Errorf("epoch %d already has primary %q", t.Basis.Epoch, t.Basis.Primary)
	}
	if err := r.checkBasis(t.Basis.Role, t.Basis); err != nil {
		return err
	}
	r.Primary, r.Incarnation, r.ElectedPosition = t.Agent, t.Incarnation, t.Position
	return nil
}

func (r *Record) armEpoch(t Transition) error {
	if err := r.checkBasis(RoleFollower, t.Basis); err != nil {
		return err
	}
	if r.Reservation.AttemptID == t.Reservation.AttemptID {
		return nil
	}
	if r.Reservation != (EpochReservation{}) {
		r.Decision = ReleaseDecision{Epoch: r.Reservation.Epoch}
	}
	r.Reservation = t.Reservation
	r.Reservation.Epoch = max(r.getNextEpoch(), t.Reservation.Epoch)
	r.HighestUsedEpoch = r.Reservation.Epoch
	return nil
}

func (r *Record) releaseOwnership(t Transition) error {
	if err := r.checkBasis(RoleOwner, t.Basis); err != nil {
		return err
	}
	if r.IsFinal() {
		return errors.New(finalizedReason)
	}
	if r.Takeovers.IsOtherSiteLost() {
		return errors.New("the other site is declared lost")
	}
	if t.Generation < r.Generation {
		return fmt.Errorf("the handoff was ordered in generation %d, but the generation is now %d", t.Generation, r.Generation)
	}
	if t.Release.Epoch < r.getNextEpoch() {
		return fmt.Errorf("epoch %d is used or burned, expected at least %d", t.Release.Epoch, r.getNextEpoch())
	}
	r.Role, r.Release, r.HighestUsedEpoch = RoleReleased, t.Release, t.Release.Epoch
	return nil
}

func (r *Record) abortRelease(t Transition) error {
	if err := r.checkBasis(RoleOwner, t.Basis); err != nil {
		return err
	}
	r.HighestUsedEpoch = max(r.HighestUsedEpoch, t.Epoch)
	return nil
}

func (r *Record) acceptRelease(t Transition) error {
	if err := r.checkBasis(RoleFollower, t.Basis); err != nil {
		return err
	}
	if r.Reservation.Epoch != t.Release.Epoch || r.Reservation.Incarnation != t.Incarnation {
		return fmt.Errorf("epoch %d is not armed by this incarnation of %q", t.Release.Epoch, r.Primary)
	}
	r.Role, r.Epoch, r.Incarnation, r.MinPosition = RoleOwner, t.Release.Epoch, t.Incarnation, t.Release.Position
	r.Reservation, r.Decision = EpochReservation{}, ReleaseDecision{Epoch: r.Epoch, Accepted: true}
	return nil
}

func (r *Record) refuseRelease(t Transition) error {
	if r.Role != RoleFollower || t.Epoch <= r.Decision.Epoch {
		return fmt.Errorf("epoch %d is already decided", t.Epoch)
	}
	if r.Reservation.Epoch <= t.Epoch {
		r.Reservation = EpochReservation{}
	}
	r.Decision, r.HighestUsedEpoch = ReleaseDecision{Epoch: t.Epoch}, max(r.HighestUsedEpoch, t.Epoch)
	return nil
}

func (r *Record) applyReleaseDecision(t Transition) error {
	if r.Role != RoleReleased || r.Release.Epoch != t.Decision.Epoch {
		return fmt.Errorf("epoch %d is not released", t.Decision.Epoch)
	}
	position := r.Release.Position
	r.Release = Release{}
	if t.Decision.Accepted {
		r.Role, r.Epoch = RoleFollower, t.Decision.Epoch
		r.SealedPosition = position
	} else {
		sealed := r.Incarnation
		r.removePrimary(0)
		r.SealedIncarnation = sealed
	}
	return nil
}

func (r *Record) verifyRecord(t Transition) error {
	if r.isVerified() {
		return fmt.Errorf("the record is verified at version %d", r.Version)
	}
	generation := max(r.Generation, t.Basis.Generation)
	if r.Takeovers.Lost.Epoch >= t.Basis.Takeovers.Lost.Epoch {
		t.Basis.Finalized, t.Basis.FinalizedAlone = t.Basis.Finalized || r.Finalized, t.Basis.FinalizedAlone || r.FinalizedAlone
	}
	*r = t.Basis
	r.Generation, r.Unverified, r.Initialized = generation, false, true
	return nil
}
