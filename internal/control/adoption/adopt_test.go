package adoption

import (
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func TestThePlanAttachesToExactlyOneRunningPrimary(t *testing.T) {
	// Each word of replicas is a server state or a management state. The agents are called 0, 1 and 2.
	for _, test := range []struct {
		kind                       domain.ResourceKind
		replicas, primary, problem string
	}{
		{domain.KindPostgres, "standby primary stopped", "1", ""},
		{domain.KindPostgres, "adopting standby empty", "0", ""},
		{domain.KindPostgres, "empty stopped empty", "", ""},
		{domain.KindPostgres, "managed managed stopped", "", ""},
		{domain.KindRedis, "empty empty empty", "", ""},
		{domain.KindPostgres, "primary primary empty", "", "0 and 1 each have a running primary"},
		{domain.KindPostgres, "adopting primary empty", "", "0 and 1 each have a running primary"},
		{domain.KindPostgres, "managed managed primary", "", "2 has a running primary, but 0, 1 still manage the resource"},
		{domain.KindPostgres, "standby empty empty", "", "no replica has a running primary"},
		{domain.KindPostgres, "stopped stopped empty", "", "no replica has a running primary"},
		{domain.KindRedis, "stopped empty empty", "", "no replica has a running primary"},
		{domain.KindPostgres, "empty empty empty", "", "no replica holds data"},
	} {
		var replicas []api.Inspection
		for index, word := range strings.Fields(test.replicas) {
			replica := api.Inspection{Agent: strconv.Itoa(index), Management: api.ManagementObserved, Server: api.ServerState(word)}
			if state := api.ManagementState(word); state.IsAdopted() {
				replica.Management, replica.Server, replica.AdoptedPrimary = state, "", "0"
			}
			replicas = append(replicas, replica)
		}
		plan := buildPlan(inventory.Resource{Kind: test.kind}, replicas, false)
		require.Equal(t, test.primary, plan.Primary, test.replicas)
		require.Equal(t, test.problem == "", len(plan.Problems) == 0, test.replicas)
		require.Contains(t, strings.Join(plan.Problems, "\n"), test.problem, test.replicas)
	}
}

func TestAStoppedStandbyIsNotPromoted(t *testing.T) {
	replicas := []api.Inspection{{Agent: "0", Server: api.ServerEmpty}, {Agent: "1", Server: api.ServerStopped, IsInRecovery: true}}
	require.Contains(t, strings.Join(buildPlan(inventory.Resource{Kind: domain.KindPostgres}, replicas, false).Problems, ""), "no replica has a running primary")
}

func TestASynchronousPrimaryNeedsAStandbyAtItsOwnSite(t *testing.T) {
	for _, test := range []struct {
		quorum      string
		standbySite domain.Site
		isDeclined  bool
	}{{"*", "ridge", true}, {"*", "north", false}, {"", "ridge", false}} {
		replicas := []api.Inspection{
			{Agent: "0", Site: "north", Server: api.ServerPrimary, Changes: []api.SettingChange{{Name: "synchronous_standby_names", Current: test.quorum}}},
			{Agent: "1", Site: test.standbySite, Server: api.ServerStandby},
		}
		require.Equal(t, test.isDeclined, len(buildPlan(inventory.Resource{Kind: domain.KindPostgres}, replicas, false).Problems) > 0, test)
	}
}

func TestASilentAgentMakesTheOutcomeUnknownBesideAnUnreachableOne(t *testing.T) {
	unreachable, silent := connect.NewError(connect.CodeUnavailable, nil), connect.NewError(connect.CodeDeadlineExceeded, nil)
	require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(joinFailures([]error{unreachable, nil, silent})))
	require.Equal(t, connect.CodeAborted, connect.CodeOf(joinFailures([]error{unreachable, nil})))
}
