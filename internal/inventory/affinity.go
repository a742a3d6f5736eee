package inventory

import (
	"cmp"

	"siteshift.example/siteshift/internal/domain"
)

// ResolvedRule is an affinity rule that proxies follow.
type ResolvedRule struct {
	domain.AffinityRule
	// Resource holds the rule's store.
	Resource string
	// Batch is the service's batch, or the resource's if the service runs at both sites.
	Batch string
}

// IndexBatches maps the name of each service and resource that plan moves to its batch.
func (inv *Inventory) IndexBatches(plan domain.Plan) map[string]string {
	batchOf, resourceOf := map[string]string{}, inv.IndexResources()
	for _, batch := range plan.Batches {
		for _, member := range batch.Members {
			batchOf[cmp.Or(resourceOf[member], member)] = batch.Name
		}
	}
	for _, service := range inv.Services {
		if service.RunsAtBothSites {
			delete(batchOf, service.Name)
		}
	}
	return batchOf
}

// IndexResources maps each call graph node of a resource, its own name included, to that name.
func (inv *Inventory) IndexResources() map[string]string {
	resourceOf := map[string]string{}
	for _, resource := range inv.Resources {
		resourceOf[resource.Name] = resource.Name
		for _, name := range resource.GraphNodes {
			resourceOf[name] = resource.Name
		}
	}
	return resourceOf
}

// ListAffinityRules returns the rules in effect, in order of precedence. It omits a rule whose store
// is not a resource, or whose service cannot run at the target site.
func (inv *Inventory) ListAffinityRules(plan domain.Plan, corrections []domain.AffinityCorrection) (rules []ResolvedRule) {
	switch inv.Routing.Affinity {
	case AffinityOff:
		return nil
	case AffinityPlan:
		corrections = nil
	}
	batchOf, resourceOf, isMovable := inv.IndexBatches(plan), inv.IndexResources(), map[string]bool{}
	for _, service := range inv.Services {
		isMovable[service.Name] = service.RunsAtBothSites || batchOf[service.Name] != ""
	}
	for _, rule := range plan.ApplyCorrections(corrections).Affinity {
		if resource := resourceOf[rule.Store]; resource != "" && isMovable[rule.Service] {
			rules = append(rules, ResolvedRule{AffinityRule: rule, Resource: resource, Batch: cmp.Or(batchOf[rule.Service], batchOf[resource])})
		}
	}
	return rules
}
