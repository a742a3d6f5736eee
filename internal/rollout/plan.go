package rollout

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// maxPlanSize is the largest plan in bytes of compact JSON. The state must fit one store write.
	maxPlanSize        = 4 << 20
	maxBatchCount      = 500
	maxBatchNameLength = 128
	// maxListedNames is the number of names that a message spells out.
	maxListedNames = 8
)

// checkPlan validates plan against the inventory. The warnings name what the plan will not move.
func (m Machine) checkPlan(plan domain.Plan) (warnings []string, err error) {
	batchOf, err := indexPlanMembers(plan)
	if err != nil {
		return nil, err
	}
	known := map[string]bool{}
	var unplanned, pinned, unknown []string
	for _, resource := range m.Inventory.Resources {
		first := ""
		for _, name := range slices.Concat([]string{resource.Name}, resource.GraphNodes) {
			known[name] = true
			switch {
			case batchOf[name] == "":
			case first == "":
				first = name
			case batchOf[name] != batchOf[first]:
				return nil, fmt.Errorf("%q is in batch %q and %q in batch %q, but both belong to resource %q, which moves as a whole",
					first, batchOf[first], name, batchOf[name], resource.Name)
			}
		}
		if first == "" {
			unplanned = append(unplanned, resource.Name)
		}
	}
	for _, service := range m.Inventory.Services {
		known[service.Name] = true
		switch isPlanned := batchOf[service.Name] != ""; {
		case isPlanned && service.RunsAtBothSites:
			pinned = append(pinned, service.Name)
		case !isPlanned && !service.RunsAtBothSites:
			unplanned = append(unplanned, service.Name)
		}
	}
	var unbound []string
	for _, job := range m.Inventory.Jobs {
		known[job.GetMember()] = true
		if batchOf[job.GetMember()] == "" && !m.isPlannedResource(job.GetMember(), batchOf) {
			unplanned = append(unplanned, job.Name)
		}
	}
	for _, hook := range m.Inventory.Hooks {
		if hook.Member != "" && batchOf[hook.Member] == "" && !m.isPlannedResource(hook.Member, batchOf) {
			unbound = append(unbound, hook.Name)
		}
	}
	for member := range batchOf {
		if !known[member] {
			unknown = append(unknown, member)
		}
	}
	slices.Sort(unknown)
	if len(unknown) == len(batchOf) {
		return nil, fmt.Errorf("no member of the plan is a service or resource of the inventory: %s", joinNames(unknown))
	}
	var unknownStores []string
	for _, rule := range plan.Affinity {
		if _, found := m.Inventory.FindResource(rule.Store); !found && !slices.Contains(unknownStores, rule.Store) {
			unknownStores = append(unknownStores, rule.Store)
		}
	}
	addWarning := func(message string, names []string) {
		if len(names) > 0 {
			warnings = append(warnings, message+": "+joinNames(names))
		}
	}
	addWarning("members that are not in the inventory, and that siteshift will not move", unknown)
	addWarning("services, resources and jobs that are in no batch, and stay where they are", unplanned)
	addWarning("hooks whose member is in no batch, and that never run", unbound)
	addWarning("members that run at both sites, and that weights do not affect", pinned)
	addWarning("stores of affinity rules that are not in the inventory", unknownStores)
	return warnings, nil
}

// isPlannedResource reports whether name is a resource with a graph node in batchOf.
func (m Machine) isPlannedResource(name string, batchOf map[string]string) bool {
	resource, _ := m.Inventory.FindResource(name)
	return resource.Name == name && slices.ContainsFunc(resource.GraphNodes, func(node string) bool { return batchOf[node] != "" })
}

// indexPlanMembers validates the structure of plan, and maps each member to its batch.
func indexPlanMembers(plan domain.Plan) (map[string]string, error) {
	if plan.FormatVersion != domain.PlanFormatVersion {
		return nil, fmt.Errorf("the plan has format_version %d, but this build reads version %d", plan.FormatVersion, domain.PlanFormatVersion)
	}
	if len(plan.Batches) == 0 || len(plan.Batches) > maxBatchCount {
		return nil, fmt.Errorf("the plan has %d batches, expected 1 to %d", len(plan.Batches), maxBatchCount)
	}
	if encoded, err := json.Marshal(plan); err != nil || len(encoded) > maxPlanSize {
		return nil, errors.Join(err, fmt.Errorf("the plan has %d bytes, expected at most %d", len(encoded), maxPlanSize))
	}
	batchOf, names := map[string]string{}, map[string]bool{}
	for index, batch := range plan.Batches {
		switch {
		case batch.Name == "" || len(batch.Name) > maxBatchNameLength || strings.ContainsFunc(batch.Name, unicode.IsControl):
			return nil, fmt.Errorf("batch %d is called %.40q, expected 1 to %d bytes and no control character", index+1, batch.Name, maxBatchNameLength)
		case names[batch.Name]:
			return nil, fmt.Errorf("two batches are called %q", batch.Name)
		case len(batch.Members) == 0:
			return nil, fmt.Errorf("batch %q has no members", batch.Name)
		}
		names[batch.Name] = true
		for _, member := range batch.Members {
			if other := batchOf[member]; other != "" {
				return nil, fmt.Errorf("member %q is listed twice, in batch %q and in batch %q", member, other, batch.Name)
			}
			batchOf[member] = batch.Name
		}
	}
	for index, conflict := range plan.Conflicts {
		if unknown := slices.IndexFunc(conflict.Batches, func(name string) bool { return !names[name] }); unknown >= 0 {
			return nil, fmt.Errorf("conflict %d names %.40q, which is no batch of the plan; `siteshift plan evaluate --json` recomputes the conflicts", index+1, conflict.Batches[unknown])
		}
	}
	return batchOf, nil
}

// checkBegunBatches requires plan to keep the members of every batch whose weight is above 0, or
// that has a hook to undo. That undo could otherwise follow a later run for the same members.
func (c *change) checkBegunBatches(plan domain.Plan) error {
	if c.state.Plan == nil {
		return nil
	}
	for _, batch := range c.state.Plan.Batches {
		switch weight, hooks := c.state.Batches[batch.Name].Weight, c.state.Hooks[batch.Name].Applied; {
		case !c.state.isConfirmed(batch.Name):
		case slices.Equal(slices.Sorted(slices.Values(batch.Members)), slices.Sorted(slices.Values(listMembers(&plan, batch.Name)))):
		case c.state.hasFinalizedBatch(batch.Name):
			return fmt.Errorf("the plan changes or removes batch %q, which is finalized; keep its members", batch.Name)
		case weight > 0:
			return fmt.Errorf("the plan changes or removes batch %q, which is at weight %d; roll that batch back first", batch.Name, weight)
		case len(hooks) > 0:
			return fmt.Errorf("the plan changes or removes batch %q, whose hook %s is not undone yet; repair the undo or remove it from the inventory first",
				batch.Name, hooks[len(hooks)-1].Name)
		}
	}
	return nil
}

// CheckInventoryChange names each member that next would take out of a batch that has begun, so that no
// rollback would return it.
func (m Machine) CheckInventoryChange(site SiteState, next *inventory.Inventory) (problems []string) {
	before, after := m.beginChange(site, Observation{}), Machine{Inventory: next}.beginChange(site, Observation{})
	for _, name := range slices.Sorted(maps.Keys(site.Migration.Batches)) {
		if batch := site.Migration.Batches[name]; batch.Weight == 0 && !batch.IsReturning && site.Migration.findBatchOperation(name) == nil {
			continue
		}
		kept := after.listBatchResources(name)
		for _, resource := range kept {
			if slices.Contains(site.Migration.FinalizedBatches, name) && !slices.Contains(before.listBatchResources(name), resource) {
				problems = append(problems, fmt.Sprintf("resource %q would join batch %q, which is finalized; use a name and graph_nodes that are not its members", resource, name))
			}
		}
		for _, resource := range before.listBatchResources(name) {
			if _, found := next.FindResource(resource); found && !slices.Contains(kept, resource) {
				problems = append(problems, fmt.Sprintf("resource %q would leave batch %q, which has begun; keep its graph_nodes, or roll that batch back first", resource, name))
			}
		}
		for _, member := range m.listRoutedServices(site.Migration.Plan, name) {
			if service, _ := next.FindService(member); service.RunsAtBothSites && !site.Migration.hasFinalizedBatch(name) {
				problems = append(problems, fmt.Sprintf("runs_at_both_sites would take service %q out of batch %q, which has begun; roll that batch back or finalize it first", member, name))
			}
		}
	}
	return slices.Concat(problems, before.checkExternalChange(next), m.checkStageChange(site.Migration, next), m.checkOwnerChange(site.Migration, next))
}

// listBatchMembersOf returns the members of the batch that has the resource called name.
func (c *change) listBatchMembersOf(name string) []string {
	resource, _ := c.Inventory.FindResource(name)
	return listMembers(c.state.Plan, c.findBatchOf(cmp.Or(resource.Name, name)))
}

func listPlanMembers(plan *domain.Plan) (members []string) {
	for _, batch := range cmp.Or(plan, &domain.Plan{}).Batches {
		members = append(members, batch.Members...)
	}
	return members
}

func listMembers(plan *domain.Plan, batchName string) []string {
	if plan != nil {
		for _, batch := range plan.Batches {
			if batch.Name == batchName {
				return batch.Members
			}
		}
	}
	return nil
}

// findBatchOf returns the name of the batch that has member, or the resource of that name, or "".
func (c *change) findBatchOf(member string) string {
	if c.batchOfMember == nil && c.state.Plan != nil {
		c.batchOfMember = map[string]string{}
		for _, batch := range c.state.Plan.Batches {
			for _, name := range batch.Members {
				c.batchOfMember[name] = batch.Name
			}
		}
		for _, resource := range c.Inventory.Resources {
			for _, name := range resource.GraphNodes {
				c.batchOfMember[resource.Name] = cmp.Or(c.batchOfMember[resource.Name], c.batchOfMember[name])
			}
		}
	}
	return c.batchOfMember[member]
}

func (c *change) listBatchResources(batchName string) []string {
	// Like Inventory.FindResource, resourceOfNode prefers the first resource.
	resourceOfNode, isListed := map[string]string{}, map[string]bool{}
	for _, resource := range slices.Backward(c.Inventory.Resources) {
		resourceOfNode[resource.Name] = resource.Name
		for _, node := range resource.GraphNodes {
			resourceOfNode[node] = resource.Name
		}
	}
	var names []string
	for _, member := range listMembers(c.state.Plan, batchName) {
		if name, found := resourceOfNode[member]; found && !isListed[name] {
			names, isListed[name] = append(names, name), true
		}
	}
	return names
}

// listRoutedServices returns the services that the batch's weight steers.
func (m Machine) listRoutedServices(plan *domain.Plan, batchName string) (names []string) {
	isMember := map[string]bool{}
	for _, member := range listMembers(plan, batchName) {
		isMember[member] = true
	}
	for _, service := range m.Inventory.Services {
		if isMember[service.Name] && !service.RunsAtBothSites && service.External == nil {
			names = append(names, service.Name)
		}
	}
	return names
}

func joinNames(names []string) string { return domain.JoinNames(names, maxListedNames) }
