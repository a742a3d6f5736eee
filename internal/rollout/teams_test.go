package rollout

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
)

func TestAdvanceTakesEveryOwningTeamAndRollbackAnyOrOnCall(t *testing.T) {
	c := startCluster(t, 1)
	// The plan names orders/main, which is another node of the same resource. No team owns batch accounts.
	c.inv.Planning.Owners = map[string][]string{"payments": {"orders/archive"}, "web": {"checkout"}, "search": {"gateway"}}
	c.inv.Teams = []inventory.Team{{Name: "payments", Operators: []string{"pay", "both"}}, {Name: "web", Operators: []string{"both"}}, {Name: "search", Operators: []string{"other"}}}
	override := buildAdvance("shop", 5)
	override.OverridesFreeze = true
	for _, test := range []struct {
		command api.Command
		// team and onCall are the names that the role permits command to.
		team, onCall []string
	}{
		{buildAdvance("shop", 5), []string{"both"}, []string{"both"}},
		{api.Command{Kind: api.CommandHandoff, Resource: "carts", Site: ridge}, []string{"both"}, []string{"both"}},
		{api.Command{Kind: api.CommandHandoff, Resource: "orders/archive", Site: ridge}, []string{"both"}, []string{"both"}},
		{buildRollback("shop", 0), []string{"both", "pay"}, []string{"both", "pay", "other"}},
		{api.Command{Kind: api.CommandHandoff, Resource: "carts", Site: north}, []string{"both", "pay"}, []string{"both", "pay", "other"}},
		{buildRollback("accounts", 0), nil, []string{"both", "pay", "other"}},
		{api.Command{Kind: api.CommandAbort}, nil, []string{"both", "pay", "other"}},
		{api.Command{Kind: api.CommandPause}, nil, []string{"both", "pay", "other"}},
		{command: buildAdvance("accounts", 5)},
		{command: override},
		{command: api.Command{Kind: api.CommandResume, Batch: "shop"}},
		{command: api.Command{Kind: api.CommandApply, Plan: buildPlan()}},
		{command: api.Command{Kind: api.CommandMoveControl, Site: north}},
		{command: api.Command{Kind: api.CommandFinalize}},
	} {
		permitted := map[identity.Role][]string{}
		for _, role := range identity.Roles {
			for _, name := range []string{"both", "pay", "other"} {
				if c.sites[north].machine.CheckPermission(c.sites[north].state, identity.Subject{Role: role, Name: name}, test.command) == "" {
					permitted[role] = append(permitted[role], name)
				}
			}
		}
		description := describeCommand(test.command)
		assert.Equal(t, test.team, permitted[identity.RoleTeam], description)
		assert.Equal(t, test.onCall, permitted[identity.RoleOnCall], description)
		assert.Len(t, permitted[identity.RoleOperator], 3, description)
		assert.Empty(t, permitted[identity.RoleViewer], description)
	}
}
