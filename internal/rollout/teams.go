package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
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
		resource, _ := m.Inventory.FindResource(command.Resource)
		subject = "resource " + command.Resource
		members = append([]string{command.Resource}, listMembers(site.Migration.Plan, m.beginChange(site, Observation{}).findBatchOf(cmp.Or(resource.Name, command.Resource)))...)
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
