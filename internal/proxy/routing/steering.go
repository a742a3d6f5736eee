package routing

import (
	"cmp"
	"math"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// Call is one HTTP request to a service.
type Call struct {
	Service string
	Method  string
	// Path is the percent-encoded URL path.
	Path      string
	Bucket    Bucket
	TrialRank TrialRank
	// CallerBatch is the batch that the call's baggage names.
	CallerBatch string
	// Caller is the calling service of a call without baggage, if its address identifies it.
	Caller string
}

// Decision says where a call runs.
type Decision struct {
	Site domain.Site
	// Batch is the batch of the called service, if it has one.
	Batch string
	// EntersBatch is set if the caller is outside Batch.
	EntersBatch bool
	// Rule is the affinity rule that matched, and Resource the resource whose owner selected Site.
	// Resource is empty for a trial call.
	Rule     domain.OperationKey
	Resource string
	// IsPinned is set if owner affinity overrode the site that the call would have run at.
	IsPinned bool
	// IsMirrored is set if the target site should get a copy of the call.
	IsMirrored bool
	// IsTrialSession is set if some of the session's calls in Batch run away from their store's owner.
	IsTrialSession bool
	// AllowsSpillover is set if the other site may serve the call when Site cannot.
	AllowsSpillover bool
}

// Steering selects the site of each call under one snapshot. It is immutable.
type Steering struct {
	site, sourceSite, targetSite domain.Site
	table                        *Table
	// The rules were compiled from plan and corrections.
	plan        *domain.Plan
	corrections *api.AffinityCorrections
	services    map[string]servicePolicy
	weights     map[string]domain.Weight
	// trialLimits maps a batch to the highest trialLimit of its affinity rules.
	trialLimits map[string]TrialRank
	// batchResources maps a resource to those that move with it, itself included.
	batchResources map[string][]string
}

type servicePolicy struct {
	batch           string
	runsAtBothSites bool
	rules           []affinityRule
	safeOperations  []operationPattern
	trialLimit      TrialRank
}

// NewSteering compiles the plan and weights of snapshot for a proxy at site. Owner affinity reads
// the routes from table, so it follows a handoff without a new Steering.
func NewSteering(inv *inventory.Inventory, site domain.Site, table *Table, snapshot api.Snapshot) *Steering {
	s := &Steering{
		site: site, sourceSite: inv.SourceSite, targetSite: inv.TargetSite, table: table, plan: snapshot.Plan, corrections: snapshot.Affinity,
		services: map[string]servicePolicy{}, weights: snapshot.Weights, trialLimits: map[string]TrialRank{}, batchResources: map[string][]string{},
	}
	plan := *cmp.Or(snapshot.Plan, &domain.Plan{})
	batchOf := inv.IndexBatches(plan)
	resourcesOf := map[string][]string{}
	for _, resource := range inv.Resources {
		if batch := batchOf[resource.Name]; batch != "" {
			resourcesOf[batch] = append(resourcesOf[batch], resource.Name)
		}
	}
	for _, resource := range inv.Resources {
		if s.batchResources[resource.Name] = resourcesOf[batchOf[resource.Name]]; batchOf[resource.Name] == "" {
			s.batchResources[resource.Name] = []string{resource.Name}
		}
	}
	for _, service := range inv.Services {
		policy := servicePolicy{batch: batchOf[service.Name], runsAtBothSites: service.RunsAtBothSites, trialLimit: TrialRank(math.Round(service.TrialPercent * BucketCount))}
		for _, operation := range service.SafeOperations {
			policy.safeOperations = append(policy.safeOperations, newOperationPattern(operation))
		}
		s.services[service.Name] = policy
	}
	for _, rule := range inv.ListAffinityRules(plan, cmp.Or(snapshot.Affinity, &api.AffinityCorrections{}).Entries) {
		policy := s.services[rule.Service]
		policy.rules = append(policy.rules, affinityRule{newOperationPattern(rule.Operation), rule.GetKey(), rule.Resource, rule.Batch})
		s.services[rule.Service], s.trialLimits[rule.Batch] = policy, max(s.trialLimits[rule.Batch], policy.trialLimit)
	}
	return s
}

// DeriveSteering returns the steering of a later snapshot. It compiles the rules only if they have changed.
func (s *Steering) DeriveSteering(inv *inventory.Inventory, snapshot api.Snapshot) *Steering {
	if snapshot.Plan != s.plan || snapshot.Affinity != s.corrections {
		return NewSteering(inv, s.site, s.table, snapshot)
	}
	next := *s
	next.weights = snapshot.Weights
	return &next
}

// ListShiftingOperations returns the pinned operations whose batch is between weight 0 and 100.
func (s *Steering) ListShiftingOperations() (keys []domain.OperationKey) {
	for _, policy := range s.services {
		for _, rule := range policy.rules {
			if s.isShifting(rule.batch) {
				keys = append(keys, rule.key)
			}
		}
	}
	return keys
}

// ListBatchResources returns the resources that move with resource, itself included. The caller must
// not modify the slice.
func (s *Steering) ListBatchResources(resource string) []string { return s.batchResources[resource] }

// GetOwner returns the site that owns resource, as far as the proxy knows.
func (s *Steering) GetOwner(resource string) domain.Site {
	route, _ := s.table.GetRoute(resource)
	return cmp.Or(route.Site, s.sourceSite)
}

func (s *Steering) isShifting(batch string) bool {
	return s.weights[batch] > 0 && s.weights[batch] < BucketCount
}

// SteerCall selects the site that serves call.
func (s *Steering) SteerCall(call Call) Decision {
	policy := s.services[call.Service]
	weight := s.weights[policy.batch]
	if call.Caller != "" && s.isShifting(policy.batch) {
		call.CallerBatch = s.services[call.Caller].batch
	}
	decision := Decision{
		Batch: policy.batch, EntersBatch: policy.batch != "" && policy.batch != call.CallerBatch,
		IsTrialSession: s.isShifting(policy.batch) && call.TrialRank.isWithin(s.trialLimits[policy.batch]),
	}
	switch {
	case decision.EntersBatch:
		decision.Site = s.selectCohortSite(call.Bucket, weight)
	case policy.batch != "" || policy.runsAtBothSites:
		decision.Site = s.site
	default:
		decision.Site = s.sourceSite
	}
	if index := findMatch(policy.rules, call); index >= 0 {
		s.applyRule(policy, policy.rules[index], call, &decision)
	}
	// At weight 0 the target's instances are untested or were rolled back, so they get no spill-over.
	decision.AllowsSpillover = decision.Site == s.targetSite || policy.runsAtBothSites || weight > 0
	return decision
}

// applyRule sends call to the owner of the rule's resource, unless its session is in the trial.
func (s *Steering) applyRule(policy servicePolicy, rule affinityRule, call Call, decision *Decision) {
	owner := s.GetOwner(rule.resource)
	awaitsCutover := owner == s.sourceSite && s.isShifting(rule.batch)
	if decision.Rule = rule.key; awaitsCutover && call.TrialRank.isWithin(policy.trialLimit) {
		decision.Site = s.targetSite
		return
	}
	decision.Resource, decision.IsPinned, decision.Site = rule.resource, owner != decision.Site, owner
	isShifted := call.Bucket != NoBucket && int(call.Bucket) < int(s.weights[rule.batch])
	decision.IsMirrored = awaitsCutover && isShifted && findMatch(policy.safeOperations, call) >= 0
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
