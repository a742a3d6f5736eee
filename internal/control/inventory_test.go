package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/intake"
	"siteshift.example/siteshift/internal/control/reports"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
)

func TestAChangedTraceWindowAppliesToTheRunningNode(t *testing.T) {
	inv := &inventory.Inventory{Analysis: inventory.Analysis{TraceWindow: 5 * time.Minute}}
	n := &node{process: &process{traffic: intake.NewWindow("north-control-1", 0)}, store: &store.Store{}, reports: reports.NewTable(inv, inventory.Control{})}
	require.NoError(t, n.reconfigureNode(inv))
	require.Equal(t, 5*time.Minute, n.traffic.GetDuration())
}

func TestFirstInventoryChangeNeedsTheFileOfTheRunningAgents(t *testing.T) {
	inv := &inventory.Inventory{
		Agents:    []inventory.Agent{{Node: inventory.Node{Name: "listed"}}, {Node: inventory.Node{Name: "idle"}}},
		Resources: []inventory.Resource{{Name: "orders", Replicas: []inventory.Replica{{Agent: "listed"}}}},
	}
	health := map[string][]api.ReplicaStatus{"orders": {{Management: api.ManagementManaged}}}
	for _, test := range []struct {
		agent, digest string
		problemCount  int
	}{{"listed", "base", 0}, {"idle", "other", 0}, {"listed", "other", 1}, {"removed", "other", 1}} {
		check := changeCheck{
			node: &node{process: &process{}}, applied: inv, next: inv, baseDigest: "base", current: &view.View{},
			nodes:      clusterVersions{versions: nodeVersions{test.agent: {Digest: test.digest, IsRunning: true}}},
			pollHealth: func() map[string][]api.ReplicaStatus { return health },
		}
		check.checkFirstBase()
		require.Len(t, check.problems, test.problemCount, test)
	}
}

// runAllChecks returns the problems of check at a node that has state and reaches the other site.
func runAllChecks(check changeCheck, state rollout.State) []string {
	check.node, check.current = &node{process: &process{}}, &view.View{State: rollout.SiteState{Migration: state}}
	check.nodes.answeredControls = []inventory.Control{{}}
	check.checkClusterState()
	return check.problems
}

func TestInventoryChangeThatTakesAResourceOutOfAMovedBatchIsDeclined(t *testing.T) {
	buildInventory := func(graphNodes ...string) *inventory.Inventory {
		return &inventory.Inventory{Version: 2, Resources: []inventory.Resource{{Name: "orders", GraphNodes: graphNodes}}}
	}
	problems := runAllChecks(changeCheck{applied: buildInventory("orders/main"), next: buildInventory()}, rollout.State{
		Plan:    &domain.Plan{Batches: []domain.Batch{{Name: "shop", Members: []string{"orders/main"}}}},
		Batches: map[string]rollout.Batch{"shop": {Weight: 100}},
	})
	require.Len(t, problems, 1)
	require.Contains(t, problems[0], `would leave batch "shop"`)
}

func TestProxyWithAnEarlierVersionGetsNoNewListenerAddress(t *testing.T) {
	buildInventory := func(address string) *inventory.Inventory {
		proxy := inventory.Proxy{Node: inventory.Node{Name: "proxy"}, ResourceAddresses: map[string]string{"orders": address}}
		return &inventory.Inventory{Version: 2, Proxies: []inventory.Proxy{proxy}, Resources: []inventory.Resource{{Name: "orders"}}}
	}
	for _, test := range []struct {
		version      uint64
		address      string
		problemCount int
	}{{1, ":5000", 0}, {1, "", 0}, {2, ":5001", 0}, {1, ":5001", 1}} {
		check := changeCheck{applied: buildInventory(":5000"), next: buildInventory(test.address)}
		check.nodes.versions = nodeVersions{"proxy": {Version: test.version}}
		require.Len(t, runAllChecks(check, rollout.State{}), test.problemCount, test)
	}
}

func TestRemovedProxyReturnsOnlyWithTheAppliedVersionOrANewCredential(t *testing.T) {
	next := &inventory.Inventory{Proxies: []inventory.Proxy{{Node: inventory.Node{Name: "proxy"}}}}
	earlier := time.Now().Add(-time.Hour)
	for name, test := range map[string]struct {
		enrolledAt, revokedAt time.Time
		version               uint64
		problemCount          int
	}{
		"outdated":      {enrolledAt: earlier, version: 1, problemCount: 1},
		"current":       {enrolledAt: earlier, version: 2},
		"revoked":       {enrolledAt: earlier, revokedAt: earlier},
		"token":         {},
		"just enrolled": {enrolledAt: time.Now()},
	} {
		check := changeCheck{applied: &inventory.Inventory{Version: 2}, next: next}
		check.nodes.versions = nodeVersions{"proxy": {Version: test.version}}
		check.trust = identity.Trust{Credentials: map[string]identity.Credential{"id": {
			Subject: identity.Subject{Name: "proxy"}, EnrolledAt: test.enrolledAt, ExpiresAt: time.Now().Add(time.Hour), Revoked: identity.Change{Time: test.revokedAt},
		}}}
		require.Len(t, runAllChecks(check, rollout.State{}), test.problemCount, name)
	}
}

func TestResourceWithARestoredRecordIsRemovedOnlyIfEveryReplicaIsDetached(t *testing.T) {
	detached, managed := api.ReplicaStatus{Management: api.ManagementDetached}, api.ReplicaStatus{Management: api.ManagementManaged}
	for _, test := range []struct {
		replicas     []api.ReplicaStatus
		problemCount int
	}{{[]api.ReplicaStatus{detached, detached}, 0}, {[]api.ReplicaStatus{detached, managed}, 1}, {[]api.ReplicaStatus{detached}, 1}} {
		check := changeCheck{
			node: &node{process: &process{}}, next: &inventory.Inventory{},
			applied:    &inventory.Inventory{Resources: []inventory.Resource{{Name: "orders", Replicas: make([]inventory.Replica, 2)}}},
			current:    &view.View{Records: rollout.SiteRecords{"north": {"orders": {Initialized: true, Unverified: true}}}},
			pollHealth: func() map[string][]api.ReplicaStatus { return map[string][]api.ReplicaStatus{"orders": test.replicas} },
		}
		check.checkResources()
		require.Len(t, check.problems, test.problemCount, test)
	}
}
