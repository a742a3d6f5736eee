package ownership

import (
	"errors"
	"fmt"
)

// DetachOrder is what one replica knows when it is asked to give its resource back.
type DetachOrder struct {
	// Primary is the agent whose server is to stay writable.
	Primary                   string
	IsPrimary, IsAtOwningSite bool
	// IsAdopting is set while the replica has an Adoption.Primary.
	IsAdopting  bool
	Incarnation Incarnation
	// PrecedesOwner is set at a follower whose record is only to end its wait, and FollowsOtherSite at the owner once that is done.
	PrecedesOwner, FollowsOtherSite bool
}

// ChooseTransition returns the change that makes record, a fresh read of the replica's site store, detached.
// It returns nil once it is: the site can then neither elect another primary nor hand the resource over, and
// only then may the server be changed.
func (o DetachOrder) ChooseTransition(record Record) (*Transition, error) {
	isExpected := record.Role == RoleFollower
	if o.IsAtOwningSite {
		isExpected = o.IsPrimary && record.Role == RoleOwner && record.Primary == o.Primary && record.Incarnation == o.Incarnation
	}
	switch {
	case record.Detached, o.PrecedesOwner && record.IsWaitEnded && !record.Unverified:
		return nil, nil
	case o.PrecedesOwner:
		// A takeover stays possible if the detach goes no further.
		return &Transition{Kind: EndWaiting}, nil
	case !record.Initialized && (o.IsAdopting || !o.IsAtOwningSite):
		// This competes with the first record of an adoption that is still running.
		return new(record.BuildDetachedVerification()), nil
	case record.Initialized && isExpected && o.IsAtOwningSite && record.WaitsForBothSites && !o.FollowsOtherSite:
		// The follower's record would go on stating that it holds every confirmed write.
		return nil, errors.New("the resource waits for both sites, and the other site has not recorded the detach")
	case record.Initialized && isExpected:
		return &Transition{Kind: Detach, Basis: record}, nil
	}
	return nil, fmt.Errorf("the site has role %s and primary %q in epoch %d, expected %s to be the settled primary",
		record.Role, record.Primary, record.Epoch, o.Primary)
}

// BuildDetachedVerification returns the change that replaces a new or restored record with a detached one.
func (r Record) BuildDetachedVerification() Transition {
	basis := Record{FormatVersion: RecordFormatVersion, Role: RoleFollower, HighestUsedEpoch: max(r.Epoch, r.HighestUsedEpoch), Detached: true, Takeovers: r.GetTrustedTakeovers()}
	return Transition{Kind: Verify, Basis: basis}
}
