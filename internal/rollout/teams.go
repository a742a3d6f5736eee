package rollout

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
)

// CheckPermission returns what the role of caller does not permit of command, as the end of a sentence that begins with "may not", or "".
// Moving a batch forward takes every team that owns a member of it, and moving it back any of them.
func (m Machine) CheckPermission(site SiteState, caller identity.Subject, command api.Command) (denial string) {
	isReturn := command.Kind == api.CommandRollback || command.Kind == api.CommandHandoff && command.Site == m.Inventory.SourceSite
	switch {
	case caller.HasRole(identity.RoleOperator), caller.HasRole(identity.RoleOnCall) && (isReturn || slices.Contains(approvalExemptions, command.Kind)):
		return ""
	case !caller.HasRole(identity.RoleTeam) || command.OverridesFreeze ||
		!slices.Contains([]api.CommandKind{api.CommandAdvance, api.CommandRollback, api.CommandHandoff}, command.Kind):
		return fmt.Sprintf("run %s, which needs role %s", describeCommand(command), identity.RoleOperator)
	}
	subject, members := "batch "+command.Batch, listMembers(site.Migration.Plan, command.Batch)
	if command.Kind == api.CommandHandoff {
		// A handoff splits the batch, which all of its owners notice.
		subject = "resource " + command.Resource
		members = append([]string{command.Resource}, m.beginChange(site, Observation{}).listBatchMembersOf(command.Resource)...)
	}
	// The unknown name may be a misspelled member of this batch.
	if problems := m.Inventory.ListUnknownOwnedMembers(listPlanMembers(site.Migration.Plan)); len(problems) > 0 && !isReturn {
		return fmt.Sprintf("move %s forward while %s; correct the inventory, or use role %s", subject, joinNames(problems), identity.RoleOperator)
	}
	owners := m.Inventory.IndexOwners().ListOwners(members...)
	foreign := slices.DeleteFunc(slices.Clone(owners), func(name string) bool {
		team, _ := m.Inventory.FindTeam(name)
		return slices.Contains(team.Operators, caller.Name)
	})
	otherRole := identity.RoleOperator
	if isReturn {
		otherRole = identity.RoleOnCall
	}
	switch {
	case len(owners) == 0:
		return fmt.Sprintf("move %s, which no team owns; that needs role %s", subject, otherRole)
	case len(foreign) == 0 || isReturn && len(foreign) < len(owners):
		return ""
	}
	return fmt.Sprintf("move %s without being an operator of team %s; that needs role %s", subject, joinNames(foreign), otherRole)
}

// checkOwnerChange names the unknown members that next gives a team. Before the first plan, any name can be a node of the graph.
func (m Machine) checkOwnerChange(state State, next *inventory.Inventory) []string {
	if state.Plan == nil {
		return nil
	}
	members := listPlanMembers(state.Plan)
	earlier := m.Inventory.ListUnknownOwnedMembers(members)
	return slices.DeleteFunc(next.ListUnknownOwnedMembers(members), func(problem string) bool { return slices.Contains(earlier, problem) })
}
