package inventory

import (
	"cmp"

	"siteshift.example/siteshift/internal/domain"
)

const (
	defaultLinkBandwidth       = domain.Gbit
	defaultMaxConcurrentCopies = 2
)

// Link describes the network between the sites. Each value applies to each direction.
type Link struct {
	// Bandwidth is the capacity of the link. The default is 1Gbit.
	Bandwidth domain.Bandwidth `yaml:"bandwidth,omitempty"`
	// SeedingBudget limits the copies of all agents of a site together. The default is half of Bandwidth.
	SeedingBudget domain.Bandwidth `yaml:"seeding_budget,omitempty"`
	// MaxConcurrentCopies is the number of resources that are copied across the link at a time. The
	// default is 2.
	MaxConcurrentCopies uint `yaml:"max_concurrent_copies,omitempty"`
	// DisablePacing sends WAL and copies as fast as TCP allows. It gains the bandwidth above
	// SeedingBudget. It is off because a copy then fills the link's queue, which delays every request
	// and stretches every handoff. Turn it on only if the network already prioritizes other traffic
	// over the agents' replication port. See journal/link-priorities.md.
	DisablePacing bool `yaml:"disable_pacing,omitempty"`
}

// ApplyDefaults returns l with a default in each unset field.
func (l Link) ApplyDefaults() Link {
	l.Bandwidth = cmp.Or(l.Bandwidth, defaultLinkBandwidth)
	l.SeedingBudget = cmp.Or(l.SeedingBudget, l.Bandwidth/2)
	l.MaxConcurrentCopies = cmp.Or(l.MaxConcurrentCopies, defaultMaxConcurrentCopies)
	return l
}

func (v *validator) checkLink() {
	if link := v.inv.Link.ApplyDefaults(); link.SeedingBudget > link.Bandwidth {
		v.addProblem("link.seeding_budget", "is %s, expected at most link.bandwidth, which is %s", link.SeedingBudget, link.Bandwidth)
	}
}
