package diagnosis

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// buildHealthyStatus has a batch at 20% with one resource, whose first replica is the primary.
func buildHealthyStatus() *api.Status {
	status := &api.Status{
		IsLinkUp:  true,
		Batches:   []api.BatchStatus{{Name: "shop", Weight: 20, State: api.BatchShifting, IsReversible: true, Resources: []string{"orders"}}},
		Resources: []api.ResourceStatus{{Name: "orders", Owner: "north"}},
	}
	resource := &status.Resources[0]
	for _, site := range []domain.Site{"north", "ridge"} {
		weights := map[string]domain.Weight{"shop": 20}
		status.Sites = append(status.Sites, api.SiteStatus{Name: site, IsTarget: site == "ridge", IsReporting: true, ProxyCount: 2, Weights: weights})
		for index := range 3 {
			resource.Replicas = append(resource.Replicas, api.ReplicaStatus{Agent: fmt.Sprintf("%s-%d", site, index), Site: site, Healthy: true})
		}
	}
	resource.Replicas[0].Writable, resource.Replicas[0].Replication = true, &api.ReplicationStatus{IsStreaming: true}
	return status
}

func stopAgents(status *api.Status) {
	status.Sites[0].DownAgents, status.Resources[0].UnreachableAgents = []string{"north-1", "north-2"}, []string{"north-1", "north-2"}
}

func stopReplication(status *api.Status) {
	status.Resources[0].Replicas[0].Replication.IsStreaming, status.Resources[0].Replicas[3].Healthy = false, false
}

func failSourceCalls(status *api.Status) {
	status.Sites[1].RecentTraffic = map[string]api.RecentTraffic{"shop": {Source: api.OutcomeCount{RequestCount: 10, ErrorCount: 3}}}
}

// Each expectedPattern matches all problems, in the form of formatProblems.
var cases = []struct {
	name            string
	editStatus      func(*api.Status)
	expectedPattern string
}{
	{"healthy", func(*api.Status) {}, ``},
	{"one proxy down", func(s *api.Status) { s.Sites[0].DownProxies = []string{"a"} }, `NodeDown: proxy a is down .* -> start a`},
	{"all proxies down", func(s *api.Status) { s.Sites[0].DownProxies = []string{"a", "b"} }, `ProxiesDown: .* at north.* -> start a, b`},
	{"agents down", stopAgents, `NodeDown: .*\nRedundancyLost: resource orders is degraded at north.* -> start north-1, north-2`},
	{"primary and agents down", func(s *api.Status) {
		stopAgents(s)
		s.Resources[0].Replicas[0].Writable, s.Resources[0].Blockers = false, []string{"tls: handshake failed"}
	}, `ResourceNotWritable: resource orders is not writable: agents that are down or unreachable: north-1, north-2 -> start north-1, north-2\nNodeDown.*`},
	{"no standby at the owner", func(s *api.Status) {
		s.Resources[0].Replicas[1].Healthy, s.Resources[0].Replicas[2].Healthy, s.Resources[0].IsRejoining = false, false, true
	}, `ResourceNotWritable: .* north-1, north-2.*\nRedundancyLost.*`},
	{"no standby of a cache", func(s *api.Status) {
		s.Resources[0].Replicas[1].Healthy, s.Resources[0].Replicas[2].Healthy, s.Resources[0].IsCache = false, false, true
	}, `RedundancyLost.*`},
	{"link cut with a moved batch", func(s *api.Status) {
		s.IsLinkUp, s.Sites[0].Weights["search"], s.Sites[1].Weights["search"] = false, 100, 100
		s.Batches = append(s.Batches, api.BatchStatus{Name: "search", Weight: 100, State: api.BatchMoved, RollbackHazard: "no data"})
	}, "LinkDown: .* -> restore the link; meanwhile run `siteshift batch rollback shop`; do not roll back search\nBatchNotReversible: batch search.*"},
	{"north has not heard a rollback", func(s *api.Status) {
		s.IsLinkUp, s.Sites[0].IsReporting, s.Resources[0].Replicas[0].Writable = false, false, false
		s.Batches[0].Weight, s.Sites[1].Weights["shop"] = 0, 0
	}, `LinkDown: .* or start every control node of north\nRoutingDiverged: .* north last acknowledged 20%, expected 0%.*`},
	{"release without a verdict", func(s *api.Status) {
		s.IsLinkUp, s.Resources[0].IsReleased, s.Resources[0].Replicas[0].Writable = false, true, false
	}, `LinkDown: .*\nReleaseStuck: .*record export.*`},
	{"automatic rollback", func(s *api.Status) {
		s.Batches[0].RollbackCause, s.Batches[0].Blocker, s.Batches[0].NextAction = "errors", "rolled back", "fix it"
	}, `BatchRolledBack: batch shop was rolled back automatically: errors -> fix it`},
	{"blocked", func(s *api.Status) { s.Batches[0].Blocker = "no calls" }, `BatchBlocked: batch shop is blocked: no calls.*`},
	{"waiting", func(s *api.Status) { s.Batches[0].Blocker, s.Batches[0].HasRunningCommand = "no calls", true }, ``},
	{"rare errors", func(s *api.Status) {
		s.Sites[0].RecentTraffic = map[string]api.RecentTraffic{"shop": {Target: api.OutcomeCount{RequestCount: 1000, ErrorCount: 40}}}
	}, ``},
	{"errors at the target", func(s *api.Status) {
		s.Sites[0].RecentTraffic = map[string]api.RecentTraffic{"shop": {Source: api.OutcomeCount{RequestCount: 900}}}
		s.Sites[1].RecentTraffic = map[string]api.RecentTraffic{"shop": {Target: api.OutcomeCount{RequestCount: 10, ErrorCount: 3}}}
	}, "CallsFailing: .* 30% of 10 recent calls to ridge failed -> run `siteshift batch rollback shop`"},
	{"errors at the source", failSourceCalls, `CallsFailing: .* to north failed -> repair .*`},
	{"errors without a proxy", func(s *api.Status) {
		s.Sites[0].DownProxies = []string{"a", "b"}
		failSourceCalls(s)
	}, `ProxiesDown: .*\nCallsFailing: .* -> start a, b`},
	{"errors without a primary", func(s *api.Status) {
		stopAgents(s)
		failSourceCalls(s)
		s.Resources[0].Replicas[0].Writable = false
	}, `ResourceNotWritable: .*\nCallsFailing: .* -> start north-1, north-2\nNodeDown.*`},
	{"spillover with the link cut", func(s *api.Status) {
		s.IsLinkUp, s.Sites[1].RecentTraffic = false, map[string]api.RecentTraffic{"shop": {SpilloverCount: 9}}
	}, `LinkDown: .*\nSpillover: .* -> restore the link`},
	{"errors after the finalize", func(s *api.Status) {
		s.IsFinalized = true
		s.Sites[1].RecentTraffic = map[string]api.RecentTraffic{"shop": {Target: api.OutcomeCount{RequestCount: 10, ErrorCount: 3}}}
	}, `CallsFailing: .* to ridge failed -> repair .*`},
	{"spillover", func(s *api.Status) {
		s.Sites[1].RecentTraffic = map[string]api.RecentTraffic{"shop": {SpilloverCount: 9}}
	}, `Spillover: .* 9 recent calls fell back.*`},
	{"services without instances", func(s *api.Status) {
		s.Sites[1].UnhealthyServices = []api.UnhealthyService{{Name: "cart", Batch: "shop", IsRouted: true}, {Name: "mail", Batch: "later"}}
	}, `ServiceDown: service cart is down at ridge.*\nServiceDegraded: service mail .*`},
	{"a primary's full disk", func(s *api.Status) { s.Resources[0].Replicas[0].IsDiskFull = true }, `DiskFull: resource orders is out of disk space on north-0: writes fail.*`},
	{"a proxy's full disk", func(s *api.Status) { s.Sites[0].UnsavedProxies = []string{"a"} }, `DiskFull: proxy a is unable to save the routing at north.*`},
	{"a paused server", func(s *api.Status) { s.Resources[0].Replicas[1].Healthy = false }, `RedundancyLost: .*north-1: its server is stopped, does not answer.*`},
	{"a slow host", func(s *api.Status) {
		s.Resources[0].Replicas[1].SlowHost = &api.SlowHost{Component: api.HostDisk, Detail: "a flush takes 80ms"}
	}, `HostSlow: resource orders is on the slow host north-1: a flush takes 80ms -> check the disk of north-1.*`},
	{"lag", func(s *api.Status) { s.Resources[0].Replicas[0].Replication.Lag = time.Minute }, `ReplicationLag: .* 1m0s behind.*`},
	{"lag within the limit", func(s *api.Status) { s.Resources[0].Replicas[0].Replication.Lag = 29 * time.Second }, ``},
	{"lag during a copy", func(s *api.Status) {
		s.Resources[0].Replicas[0].Replication.Lag, s.Resources[0].Replicas[0].Copies = 31*time.Second, []api.CopyStatus{{}}
	}, `ReplicationLag: .* 31s behind.*`},
	{"no replication", stopReplication, `ReplicationLag: .* not replicating.*\nRedundancyLost: .* at ridge.*`},
	{"seeding", func(s *api.Status) {
		stopReplication(s)
		s.Resources[0].Replicas[0].Copies = []api.CopyStatus{{}}
	}, ``},
	{"seeding with an unhealthy replica at the owner", func(s *api.Status) {
		s.Resources[0].Replicas[1].Healthy, s.Resources[0].Replicas[0].Copies = false, []api.CopyStatus{{}}
	}, `RedundancyLost: .* at north.*`},
	{"rejoining", func(s *api.Status) {
		stopReplication(s)
		s.Resources[0].IsRejoining, s.Batches[0].IsRejoining, s.Batches[0].IsReversible = true, true, false
	}, ``},
}

func formatProblems(problems []api.Problem) string {
	var lines []string
	for _, problem := range problems {
		lines = append(lines, fmt.Sprintf("%s: %s: %s -> %s", problem.Kind, problem.Title, problem.Detail, problem.NextAction))
	}
	return strings.Join(lines, "\n")
}

func TestEachStateHasItsProblemsAndNextActions(t *testing.T) {
	for _, test := range cases {
		status := buildHealthyStatus()
		test.editStatus(status)
		DiagnoseStatus(status)
		require.Regexp(t, "^"+test.expectedPattern+"$", formatProblems(status.Problems), test.name)
	}
}

func TestRandomStatesGiveAClientTheDiagnosisOfTheControlNode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		status := buildHealthyStatus()
		for range 4 {
			cases[random.IntN(len(cases))].editStatus(status)
		}
		DiagnoseStatus(status)
		encoded, err := json.Marshal(status)
		require.NoError(t, err)
		var received api.Status
		require.NoError(t, json.Unmarshal(encoded, &received))
		DiagnoseStatus(&received)
		require.Equal(t, status.Problems, received.Problems)
		for index, problem := range status.Problems {
			require.NotEmpty(t, problem.NextAction, problem.Title)
			require.False(t, index > 0 && problem.Severity == api.SeverityCritical && status.Problems[index-1].Severity != api.SeverityCritical)
		}
	}
}

func TestSelectionKeepsTheProblemsOfTheWholeMigration(t *testing.T) {
	problems := []api.Problem{{Nodes: []string{"a"}}, {Batches: []string{"shop"}}, {Resources: []string{"orders"}}, {Batches: []string{"search"}}}
	require.Equal(t, slices.Clone(problems[:3]), SelectProblems(problems, []string{"shop"}, []string{"orders"}))
}

func TestNoResourceIsCalledHealthyDuringALinkCut(t *testing.T) {
	status := buildHealthyStatus()
	status.IsLinkUp = false
	DiagnoseStatus(status)
	require.Equal(t, "replication unknown", status.Resources[0].Condition.Label)
}
