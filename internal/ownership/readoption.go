package ownership

import "siteshift.example/siteshift/internal/domain"

// GetTrustedTakeovers returns the marks of r, or none if r is restored. Every mark that a server has acted on is
// on the hosts too, and a restored one may have ended since.
func (r Record) GetTrustedTakeovers() Takeovers {
	if r.Unverified {
		return Takeovers{}
	}
	return r.Takeovers
}

// MergeTakeovers returns the marks of a site, from its own copies and from those of the other site.
func MergeTakeovers(own, remote []Takeovers) (merged Takeovers) {
	for _, marks := range own {
		merged = merged.merge(marks)
	}
	for _, marks := range remote {
		if marks.Won.Epoch == merged.Lost.Epoch || marks.Won.Epoch > merged.Won.Epoch {
			merged = merged.withLoss(marks.Won)
		}
	}
	return merged
}

// AdoptedData says what an adoption has found on one replica.
type AdoptedData struct {
	// IsOrigin is set for the running primary, or for the stopped server that holds the only copy.
	IsOrigin, IsRunningStandby bool
}

// GetSetAsideEpoch returns ReplicaState.SetAsideEpoch after the adoption. previous is the stored value, and takeovers the site's marks.
// A stopped copy keeps its value, since it may still hold a divergent log.
func (d AdoptedData) GetSetAsideEpoch(previous domain.Epoch, takeovers Takeovers) domain.Epoch {
	if d.IsOrigin || d.IsRunningStandby && !takeovers.IsDeposed() {
		return max(previous, takeovers.Lost.Epoch)
	}
	return previous
}

// MigrateSetAsideEpoch returns ReplicaState.SetAsideEpoch for a host's stored values. An adoption by release 8fd8432b has
// cleared the marks, but the replica's log then belongs to no epoch before that adoption.
func MigrateSetAsideEpoch(stored domain.Epoch, takeovers Takeovers, adoption Adoption) domain.Epoch {
	if epoch := max(adoption.Epoch, adoption.MinEpoch); takeovers.Lost.Epoch == 0 && epoch.GetEra() > 0 {
		return max(stored, epoch)
	}
	return stored
}

// hasOutlivedTakeovers reports whether r is current, and an adoption by release 8fd8432b has cleared marks from it.
func (r Record) hasOutlivedTakeovers(marks Takeovers) bool {
	return r.isVerified() && r.Epoch.GetEra() > r.Takeovers.getLastEpoch().GetEra() && r.Epoch.GetEra() >= marks.getLastEpoch().GetEra()
}

// BuildDetachedReply returns the status with which a detached replica, whose host has takeovers, answers request from the
// other site. The replica runs no node, and a site that has not heard of its takeover would elect a second primary.
func BuildDetachedReply(takeovers Takeovers, request Status) (reply Announcement, isDue bool) {
	reply = Announcement{Record: Record{Detached: true}, Recovery: Recovery{Takeovers: Takeovers{Won: takeovers.Won}}}
	known := request.Record.Takeovers.Lost
	return reply, request.Incarnation != 0 && takeovers.Won.Epoch > takeovers.Lost.Epoch && known.merge(takeovers.Won) != known
}
