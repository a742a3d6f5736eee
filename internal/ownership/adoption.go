package ownership

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// Adoption is the origin of a resource that had a running primary before it had a record.
type Adoption struct {
	// Primary is the agent of that server. It is empty once the replica has acted on a verified record.
	Primary string `json:"primary,omitempty"`
	// Epoch is the first epoch that the replica has seen. The log does not show it, since an attached
	// primary keeps its timeline.
	Epoch domain.Epoch `json:"epoch,omitempty"`
	// MinEpoch covers the epochs of an earlier adoption, and the timelines that other servers have left in the WAL archive.
	MinEpoch domain.Epoch `json:"min_epoch,omitempty"`
}

// isAttaching reports whether this site keeps its running primary instead of electing one. Nobody
// promises meanwhile, so neither site can derive a record in any other way.
func (n *Node) isAttaching() bool {
	return n.adoption.Primary == n.config.Agent || slices.Contains(n.config.LocalPeers, n.adoption.Primary)
}

// advanceAdoption ends the adoption at the first verified record. A peer that has seen one shows that
// the store has lost it since, and that another replica may have been elected.
func (n *Node) advanceAdoption() {
	if n.adoption.Epoch == 0 {
		n.adoption.Epoch = n.record.Epoch
	}
	hasLostRecord := slices.ContainsFunc(n.listRecentStatuses(n.config.LocalPeers, LeaseDuration), func(status Status) bool {
		return status.Recovery.Active && !status.Adopting
	})
	// The record of an adoption that a detach undoes is a follower's, and must not depose the running primary.
	isUndone := n.record.Detached && n.record.Role == RoleFollower
	if n.record.isVerified() && !isUndone || hasLostRecord {
		n.adoption.Primary = ""
	}
}

func (n *Node) chooseAttachGoal() Goal {
	if n.adoption.Primary == n.config.Agent {
		return Goal{Mode: ModeAttach}
	}
	return Goal{Mode: ModeFollow, Upstream: n.adoption.Primary}
}

// buildAttachedRecord returns the record that names the running primary. From then on a failure
// leads to an election, so every earlier write must be on a majority already.
func (n *Node) buildAttachedRecord() (record Record, blocker string) {
	if n.adoption.Primary != n.config.Agent {
		return record, fmt.Sprintf("%s is attaching to the running primary", n.adoption.Primary)
	}
	ready := filterStatuses(n.listLocalStatuses(), func(status Status) bool { return status.Adopting && status.Ready })
	if len(ready) < n.getReplicaCount() {
		return record, fmt.Sprintf("the adoption waits for %v", n.listMissingAgents(ready))
	}
	epoch := max(firstEpoch, n.adoption.MinEpoch, n.unverified.HighestUsedEpoch+1, n.takeovers.getLastEpoch()+1)
	// Only PostgreSQL's 32-bit timelines are epochs. That of a Redis is part of its replication id.
	if timeline := n.replica.Position.Timeline; timeline <= math.MaxUint32 {
		epoch = max(epoch, epoch.WithTimeline(timeline))
	}
	return Record{
		FormatVersion: RecordFormatVersion, Version: n.getVersionAbove(0), Role: RoleOwner,
		Epoch: epoch, Takeovers: n.takeovers,
		Primary: n.config.Agent, Incarnation: n.replica.Incarnation, Finalized: n.isSourceSiteClosed(), FinalizedAlone: n.isFinalizedAlone(),
	}, ""
}

// IsManaged reports whether the sender's resource is adopted, so that an empty replica may join it.
func (s Status) IsManaged() bool { return !s.Adopting && !s.Record.Detached }

var errDetached = errors.New("the resource is detached")

// detachResource competes with a release and with an election for the owner's record.
func (r *Record) detachResource(t Transition) error {
	if r.Role == RoleReleased || r.IsElecting() {
		return fmt.Errorf("epoch %d has no settled primary", r.Epoch)
	}
	if err := r.checkBasis(t.Basis.Role, t.Basis); err != nil {
		return err
	}
	if r.WaitsForBothSites && !t.Basis.WaitsForBothSites {
		return fmt.Errorf("a wait for both sites has begun since version %d", t.Basis.Version)
	}
	r.Detached = true
	return nil
}

// resetRecord takes the marks from the requester. An agent of release 8fd8432b sends none, and would erase its replica if they stayed.
func (r *Record) resetRecord(t Transition) error {
	if !r.Detached {
		return errors.New("the resource is not detached")
	}
	*r = Record{FormatVersion: RecordFormatVersion, Version: r.Version, Role: RoleFollower, Generation: r.Generation, HighestUsedEpoch: r.getNextEpoch() - 1, Takeovers: t.Takeovers}
	return nil
}
