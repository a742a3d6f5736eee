package routing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// minHeldLinkTime is the mean time on the link below which an operation is not held during a handoff. A held call waits
// for the slowest open one and then for its turn, which takes about as long. See journal/hold-to-promotion.md.
const minHeldLinkTime = 60 * time.Millisecond

// maxHoldGroupSize is the most resources whose handoffs hold each other's pinned calls. The planner joins the stores of
// overlapping requests, so a call uses few members of a larger group, and would wait for the slowest handoff of them all.
const maxHoldGroupSize = 6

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
	// IsAwayFromOwner is set if Site is not the owner of the rule's resource, so the store calls cross the link.
	IsAwayFromOwner bool
	// SkipsHold is set if the plan predicts that the call would lose less across the link than in the hold of a handoff.
	SkipsHold bool
	// IsMirrored is set if the target site should get a copy of the call.
	IsMirrored bool
	// IsTrial is set if a trial sends the call to the target site.
	IsTrial bool
	// AllowsFallback is set if the call is pinned to the target site, and the source site may serve it while
	// the target's instances fail.
	AllowsFallback bool
	// AllowsSpillover is set if the other site may serve the call when Site cannot.
	AllowsSpillover bool
}

// Steering selects the site of each call under one snapshot. It is safe for concurrent use.
type Steering struct {
	inventory                    *inventory.Inventory
	site, sourceSite, targetSite domain.Site
	table                        *Table
	// The rules were compiled from plan and corrections.
	plan        *domain.Plan
	corrections *api.AffinityCorrections
	services    map[string]servicePolicy
	weights     map[string]domain.Weight
	// trialLimits maps each operation that needs trial calls to the highest rank that it takes.
	trialLimits  map[domain.OperationKey]TrialRank
	maxTrialRank TrialRank
	sampler      *trialSampler
	pinning      *api.PinningPolicy
	// holdGroups is the result of indexHoldGroups.
	holdGroups map[string][]string
	// returnTimes maps a batch to the time from which the calls that are pinned to its resources run at the source site.
	returnTimes map[string]time.Time
}

type servicePolicy struct {
	batch                              string
	runsAtBothSites                    bool
	rules                              []affinityRule
	safeOperations, criticalOperations []operationPattern
	trialLimit                         TrialRank
}

// NewSteering compiles the plan and weights of snapshot for a proxy at site. Owner affinity reads
// the routes from table, so it follows a handoff without a new Steering.
func NewSteering(inv *inventory.Inventory, site domain.Site, table *Table, snapshot api.Snapshot) *Steering {
	s := &Steering{
		site: site, sourceSite: inv.SourceSite, targetSite: inv.TargetSite, table: table, plan: snapshot.Plan, corrections: snapshot.Affinity,
		inventory: inv, services: map[string]servicePolicy{}, weights: snapshot.Weights, sampler: newTrialSampler(),
	}
	plan := *cmp.Or(snapshot.Plan, &domain.Plan{})
	batchOf := inv.IndexBatches(plan)
	s.holdGroups = indexHoldGroups(inv, plan)
	for _, service := range inv.Services {
		policy := servicePolicy{batch: batchOf[service.Name], runsAtBothSites: service.RunsAtBothSites}
		policy.trialLimit = convertToTrialRank(inv.GetTrialPercent(service))
		for _, operation := range service.SafeOperations {
			policy.safeOperations = append(policy.safeOperations, newOperationPattern(operation))
		}
		for _, operation := range service.CriticalOperations {
			if operation == inventory.AllOperations {
				operation = ""
			}
			policy.criticalOperations = append(policy.criticalOperations, newOperationPattern(operation))
		}
		s.services[service.Name] = policy
	}
	skipsHold := map[domain.OperationKey]bool{}
	for _, cost := range plan.TrialCosts {
		skipsHold[domain.OperationKey{Service: cost.Service, Operation: cost.Operation}] = cost.AddedMean < minHeldLinkTime
	}
	for _, rule := range inv.ListAffinityRules(plan, cmp.Or(snapshot.Affinity, &api.AffinityCorrections{}).Entries) {
		policy := s.services[rule.Service]
		policy.rules = append(policy.rules, affinityRule{
			newOperationPattern(rule.Operation), rule.GetKey(), rule.Resource, rule.Batch, batchOf[rule.Resource], skipsHold[rule.GetKey()],
		})
		s.services[rule.Service] = policy
	}
	s.applyPinningPolicy(snapshot.Pinning, nil)
	return s
}

// indexHoldGroups maps each resource to those that its pinned calls may use too, itself included. A plan that was written
// by hand and lists no hold groups does not say which, so each of its batches counts as one.
func indexHoldGroups(inv *inventory.Inventory, plan domain.Plan) map[string][]string {
	storeGroups := plan.HoldGroups
	if storeGroups == nil && plan.Basis == nil {
		for _, batch := range plan.Batches {
			storeGroups = append(storeGroups, batch.Members)
		}
	}
	resourceOf, groups := inv.IndexResources(), map[string][]string{}
	for _, resource := range inv.Resources {
		groups[resource.Name] = []string{resource.Name}
	}
	for _, stores := range storeGroups {
		// One resource can have stores in several groups.
		var merged []string
		for _, store := range stores {
			merged = append(merged, groups[resourceOf[store]]...)
		}
		slices.Sort(merged)
		merged = slices.Compact(merged)
		for _, resource := range merged {
			groups[resource] = merged
		}
	}
	for resource, group := range groups {
		if len(group) > maxHoldGroupSize {
			groups[resource] = []string{resource}
		}
	}
	return groups
}

// DeriveSteering returns the steering of a later snapshot. It compiles the rules only if they have changed.
func (s *Steering) DeriveSteering(inv *inventory.Inventory, snapshot api.Snapshot) *Steering {
	next := *s
	if inv != s.inventory || snapshot.Plan != s.plan || snapshot.Affinity != s.corrections {
		next = *NewSteering(inv, s.site, s.table, snapshot)
	}
	next.weights = snapshot.Weights
	next.applyPinningPolicy(snapshot.Pinning, s.returnTimes)
	return &next
}

// applyPinningPolicy never postpones an entry of previousReturnTimes.
func (s *Steering) applyPinningPolicy(policy *api.PinningPolicy, previousReturnTimes map[string]time.Time) {
	s.pinning = cmp.Or(policy, &api.PinningPolicy{})
	s.indexTrials()
	s.returnTimes = map[string]time.Time{}
	for batch, delay := range s.pinning.ReturnDelays {
		s.returnTimes[batch] = time.Now().Add(delay)
		if previous, found := previousReturnTimes[batch]; found && previous.Before(s.returnTimes[batch]) {
			s.returnTimes[batch] = previous
		}
	}
}

func (s *Steering) indexTrials() {
	s.trialLimits, s.maxTrialRank = map[domain.OperationKey]TrialRank{}, 0
	if len(s.pinning.Trials) == 0 {
		return
	}
	for _, policy := range s.services {
		for _, rule := range policy.rules {
			if trial := s.pinning.Trials[rule.batch]; trial.IsActive && !slices.Contains(trial.Passed, rule.key) {
				s.trialLimits[rule.key] = policy.trialLimit
				s.maxTrialRank = max(s.maxTrialRank, policy.trialLimit)
			}
		}
	}
}

// IsCritical reports whether call matches the critical_operations of its service.
func (s *Steering) IsCritical(call Call) bool {
	return findMatch(s.services[call.Service].criticalOperations, call) >= 0
}

// ListReturnTimes returns the future times at which decisions change without a new snapshot.
func (s *Steering) ListReturnTimes() []time.Time {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.returnTimes)), time.Now().After)
}

// IndexShiftingOperations maps each pinned operation whose batch is between weight 0 and 100 to the ID of
// its trial, or to 0.
func (s *Steering) IndexShiftingOperations() map[domain.OperationKey]uint64 {
	trialIDs := map[domain.OperationKey]uint64{}
	for _, policy := range s.services {
		for _, rule := range policy.rules {
			if s.isShifting(rule.batch) {
				trialIDs[rule.key] = s.pinning.Trials[rule.batch].ID
			}
		}
	}
	return trialIDs
}

// ListHoldGroup returns the resources that requests use together with resource, itself included. The caller must
// not modify the slice.
func (s *Steering) ListHoldGroup(resource string) []string { return s.holdGroups[resource] }

// GetOwner returns the site that owns resource, as far as the proxy knows.
func (s *Steering) GetOwner(resource string) domain.Site {
	route, _ := s.table.GetRoute(resource)
	return cmp.Or(route.Site, s.sourceSite)
}

// GetBatch returns the batch of a service, or "" if it has none.
func (s *Steering) GetBatch(service string) string { return s.services[service].batch }

func (s *Steering) isShifting(batch string) bool {
	return s.weights[batch] > 0 && s.weights[batch] < BucketCount
}

// IsServiceShifting reports whether the batch of service is between weight 0 and 100.
func (s *Steering) IsServiceShifting(service string) bool { return s.isShifting(s.GetBatch(service)) }

// AllowsRandomBucket reports whether a call without a bucket may be split by weight. At the target site, its caller must have moved
// for good. Any other may be there because of an earlier draw, and a request that loses its baggage would cross the link at every hop.
func (s *Steering) AllowsRandomBucket(call Call) bool {
	return s.site == s.sourceSite || s.weights[cmp.Or(call.CallerBatch, s.GetBatch(call.Caller))] >= BucketCount
}

// SteerCall selects the site that serves call.
func (s *Steering) SteerCall(call Call) Decision {
	policy := s.services[call.Service]
	weight := s.weights[policy.batch]
	if call.Caller != "" && s.isShifting(policy.batch) {
		call.CallerBatch = s.services[call.Caller].batch
	}
	decision := Decision{Batch: policy.batch, EntersBatch: policy.batch != "" && policy.batch != call.CallerBatch}
	switch {
	case decision.EntersBatch:
		decision.Site = s.selectCohortSite(call.Bucket, weight)
	case policy.batch != "" || policy.runsAtBothSites:
		decision.Site = s.site
	case s.pinning.IsSourceClosed:
		decision.Site = s.targetSite
	default:
		decision.Site = s.sourceSite
	}
	// The source site may have no instance of a finalized batch, so no rule pins a call to it.
	if index := findMatch(policy.rules, call); index >= 0 && !slices.Contains(s.pinning.FinalizedBatches, policy.batch) {
		s.applyRule(policy, policy.rules[index], call, &decision)
	}
	// At weight 0 the target's instances are untested or were rolled back, so they get no spill-over.
	decision.AllowsSpillover = decision.Site == s.targetSite || policy.runsAtBothSites || weight > 0 || decision.IsAwayFromOwner
	return decision
}

// applyRule sends call to the owner of the rule's resource, unless a trial takes it or the resource is due back.
func (s *Steering) applyRule(policy servicePolicy, rule affinityRule, call Call, decision *Decision) {
	owner := s.GetOwner(rule.resource)
	awaitsCutover := owner == s.sourceSite && s.isShifting(rule.batch)
	decision.Rule, decision.SkipsHold = rule.key, rule.skipsHold
	if awaitsCutover && call.TrialRank.isWithin(s.trialLimits[rule.key]) {
		decision.Site, decision.IsTrial, decision.IsAwayFromOwner = s.targetSite, true, true
		return
	}
	site := owner
	if returnTime, isReturning := s.returnTimes[rule.resourceBatch]; isReturning && !time.Now().Before(returnTime) {
		site = s.sourceSite
	}
	decision.Resource, decision.IsPinned, decision.IsAwayFromOwner = rule.resource, site != decision.Site, site != owner
	decision.Site, decision.AllowsFallback = site, site == s.targetSite && !s.pinning.IsSourceClosed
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
