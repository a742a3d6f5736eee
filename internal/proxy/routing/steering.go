package routing

import (
	"github.com/cespare/xxhash/v2"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// Bucket is the percentile of a session, from 0 to BucketCount-1.
type Bucket int

const (
	// BucketCount is the number of buckets, so that a weight is a percentage.
	BucketCount = 100
	// NoBucket marks a call that belongs to no known session.
	NoBucket Bucket = -1
)

// HashSessionKey returns the bucket of a session. Proxies of all versions must agree on it.
func HashSessionKey(key string) Bucket { return Bucket(xxhash.Sum64String(key) % BucketCount) }

// Call is one HTTP request to a service.
type Call struct {
	Service string
	Method  string
	// Path is the percent-encoded URL path.
	Path   string
	Bucket Bucket
	// CallerBatch is the batch of the calling service, if it has one.
	CallerBatch string
}

// Decision says where a call runs.
type Decision struct {
	Site domain.Site
	// Batch is the batch of the called service, if it has one.
	Batch string
	// EntersBatch is set if the caller is outside Batch.
	EntersBatch bool
	// Resource is the resource whose owner selected Site, if an affinity rule matched.
	Resource string
	// IsPinned is set if owner affinity overrode the site that the call would have run at.
	IsPinned bool
	// AllowsSpillover is set if the other site may serve the call when Site cannot.
	AllowsSpillover bool
}

// Steering selects the site of each call under one routing version. It is immutable.
type Steering struct {
	site, sourceSite, targetSite domain.Site
	table                        *Table
	services                     map[string]servicePolicy
}

type servicePolicy struct {
	batch           string
	weight          domain.Weight
	runsAtBothSites bool
	rules           []affinityRule
}

// NewSteering compiles the plan and weights of snapshot for a proxy at site. Owner affinity reads
// the routes from table, so it follows a handoff without a new Steering.
func NewSteering(inv *inventory.Inventory, site domain.Site, table *Table, snapshot api.Snapshot) *Steering {
	steering := &Steering{site: site, sourceSite: inv.SourceSite, targetSite: inv.TargetSite, table: table, services: map[string]servicePolicy{}}
	var plan domain.Plan
	if snapshot.Plan != nil {
		plan = *snapshot.Plan
	}
	for _, batch := range plan.Batches {
		for _, member := range batch.Members {
			steering.services[member] = servicePolicy{batch: batch.Name, weight: snapshot.Weights[batch.Name]}
		}
	}
	for _, service := range inv.Services {
		if service.RunsAtBothSites {
			steering.services[service.Name] = servicePolicy{runsAtBothSites: true}
		}
	}
	if inv.Routing.Affinity == inventory.AffinityOff {
		return steering
	}
	for _, rule := range plan.Affinity {
		policy, isMovable := steering.services[rule.Service]
		if resource, found := inv.FindResource(rule.Store); found && isMovable {
			policy.rules = append(policy.rules, newAffinityRule(rule.Operation, resource.Name))
			steering.services[rule.Service] = policy
		}
	}
	return steering
}

// SteerCall selects the site that serves call.
func (s *Steering) SteerCall(call Call) Decision {
	policy := s.services[call.Service]
	decision := Decision{Batch: policy.batch, EntersBatch: policy.batch != "" && policy.batch != call.CallerBatch}
	switch {
	case decision.EntersBatch:
		decision.Site = s.selectCohortSite(call.Bucket, policy.weight)
	case policy.batch != "" || policy.runsAtBothSites:
		decision.Site = s.site
	default:
		decision.Site = s.sourceSite
	}
	if resource, found := findAffinityResource(policy.rules, call); found {
		owner := s.sourceSite
		if route, _ := s.table.GetRoute(resource); route.Site != "" {
			owner = route.Site
		}
		decision.Resource, decision.IsPinned, decision.Site = resource, owner != decision.Site, owner
	}
	// At weight 0 the target's instances are untested or were rolled back, so they get no spill-over.
	decision.AllowsSpillover = decision.Site == s.targetSite || policy.runsAtBothSites || policy.weight > 0
	return decision
}

func (s *Steering) selectCohortSite(bucket Bucket, weight domain.Weight) domain.Site {
	switch {
	case weight <= 0:
		return s.sourceSite
	case weight >= BucketCount:
		return s.targetSite
	case bucket == NoBucket:
		// The caller may be a member of the batch that dropped its baggage.
		return s.site
	case int(bucket) < int(weight):
		return s.targetSite
	default:
		return s.sourceSite
	}
}
