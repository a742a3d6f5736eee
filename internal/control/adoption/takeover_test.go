package adoption

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const takeoverEpoch = domain.EraSize + 11

func buildInspection(site domain.Site, server api.ServerState, takeovers *ownership.Takeovers) api.Inspection {
	return api.Inspection{Site: site, Management: api.ManagementDetached, Server: server, Takeovers: takeovers, HighestEpoch: takeoverEpoch}
}

func TestAnAdoptionTellsTheLostSiteOfItsTakeover(t *testing.T) {
	won := ownership.Takeovers{Won: ownership.TakeoverMark{Epoch: takeoverEpoch}, DeclaredGeneration: 3}
	replicas := []api.Inspection{
		buildInspection("north", api.ServerStopped, &ownership.Takeovers{}),
		buildInspection("ridge", api.ServerPrimary, &ownership.Takeovers{}),
		buildInspection("ridge", api.ServerStopped, &won),
	}
	require.Empty(t, describeProblems(domain.KindPostgres, replicas...))
	require.Equal(t, map[domain.Site]ownership.Takeovers{"north": {Lost: won.Won}, "ridge": won}, mergeTakeovers(replicas))
}

func TestTheDataOfALostSiteIsAdoptedOnlyAfterItsRejoin(t *testing.T) {
	for _, server := range []api.ServerState{api.ServerPrimary, api.ServerStopped} {
		marks := ownership.Takeovers{DeclaredGeneration: 3}
		replicas := []api.Inspection{buildInspection("north", server, &ownership.Takeovers{}), buildInspection("ridge", api.ServerEmpty, &marks)}
		require.Contains(t, describeProblems(domain.KindPostgres, replicas...), "first run `siteshift site rejoin north`")
		marks.RejoinedGeneration = 4
		require.Empty(t, describeProblems(domain.KindPostgres, replicas...))
	}
}

func TestAnAgentThatForgetsTakeoversAdoptsOnlyAResourceWithoutOne(t *testing.T) {
	replicas := []api.Inspection{buildInspection("north", api.ServerPrimary, nil), buildInspection("ridge", api.ServerStopped, &ownership.Takeovers{})}
	require.Contains(t, describeProblems(domain.KindPostgres, replicas...), "upgrade them first: 0")
	replicas[0].HighestEpoch, replicas[1].HighestEpoch = 4, 4
	require.Empty(t, describeProblems(domain.KindPostgres, replicas...))
}

func TestADetachKeepsThePrimaryOfTheLatestEra(t *testing.T) {
	replicas := []api.DetachedReplica{{Agent: "north-1", Primary: "north-1", Epoch: 40}, {Agent: "north-2"}, {Agent: "ridge-1", Primary: "ridge-1", Epoch: takeoverEpoch}}
	require.Equal(t, 2, findPrimaryIndex(replicas))
	require.Equal(t, -1, findPrimaryIndex(replicas[1:2]))
}
