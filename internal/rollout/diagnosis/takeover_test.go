package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestEveryProblemOfATakeoverLeadsToTheRejoin(t *testing.T) {
	for _, isLinkUp := range []bool{false, true} {
		status := buildHealthyStatus()
		stopReplication(status)
		status.IsLinkUp, status.Takeover = isLinkUp, &api.TakeoverReport{LostSite: "ridge", Survivor: "north"}
		status.Batches[0].Weight, status.Batches[0].IsReversible, status.Sites[0].Weights["shop"] = 0, false, 0
		DiagnoseStatus(status)
		require.NotEmpty(t, status.Problems)
		for _, problem := range status.Problems {
			require.Contains(t, problem.NextAction, "site rejoin ridge", problem.Title)
		}
	}
}

func TestFailingCallsAfterATakeoverAreNotBlamedOnTheLink(t *testing.T) {
	status := buildHealthyStatus()
	status.IsLinkUp, status.Takeover = false, &api.TakeoverReport{LostSite: "ridge", Survivor: "north"}
	status.Sites[0].RecentTraffic = map[string]api.RecentTraffic{"shop": {Source: api.OutcomeCount{RequestCount: 9, ErrorCount: 9}, SpilloverCount: 9}}
	DiagnoseStatus(status)
	require.Len(t, status.Problems, 3)
	for _, problem := range status.Problems {
		require.NotContains(t, problem.NextAction, "restore the link", problem.Title)
	}
}
