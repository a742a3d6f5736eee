package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const mbit = domain.Mbit

// testSite has agents a to d, a link of 1 Gbit/s and a budget of 400 Mbit/s.
type testSite struct {
	t         *testing.T
	allocator *Allocator
	now       time.Time
}

func newTestSite(t *testing.T) *testSite {
	inv := &inventory.Inventory{Link: inventory.Link{SeedingBudget: 400 * mbit}}
	for _, name := range []string{"a", "b", "c", "d"} {
		inv.Agents = append(inv.Agents, inventory.Agent{Node: inventory.Node{Name: name, Site: "north"}})
	}
	site := &testSite{t: t, allocator: NewAllocator(inv, "north"), now: time.Now()}
	for _, name := range []string{"a", "b", "c", "d"} {
		site.sendReport(api.LinkReport{Agent: name})
	}
	return site
}

func (s *testSite) sendReport(report api.LinkReport) api.LinkGrant {
	grant, err := s.allocator.GrantBandwidth(s.now, report, map[string]int{"first": 0, "second": 1, "third": 2, "fourth": 3})
	require.NoError(s.t, err)
	return grant
}

func TestStartedCopiesRunFirstAndTheOthersFollowThePlan(t *testing.T) {
	site := newTestSite(t)
	site.sendReport(api.LinkReport{Agent: "a", Copies: []api.CopyDemand{{Resource: "fourth", IsStarted: true, RemainingBytes: 1e9, CopyRate: 800 * mbit}}})
	grant := site.sendReport(api.LinkReport{Agent: "b", Copies: []api.CopyDemand{
		{Resource: "third", RemainingBytes: 1e9}, {Resource: "second", RemainingBytes: 1e9}, {Resource: "first", RemainingBytes: 1e9},
	}})
	require.Equal(t, map[string]api.CopyGrant{
		"first":  {Limit: 200 * mbit},
		"second": {Blocker: "queued at position 1", RemainingTime: 30 * time.Second},
		"third":  {Blocker: "queued at position 2", RemainingTime: 40 * time.Second},
	}, grant.Copies)
}

func TestWALReducesTheBudgetAndThenBlocksNewCopies(t *testing.T) {
	site := newTestSite(t)
	site.sendReport(api.LinkReport{Agent: "a", WALRate: 600 * mbit})
	grant := site.sendReport(api.LinkReport{
		Agent: "b", Copies: []api.CopyDemand{{Resource: "first", WALRate: 150 * mbit}, {Resource: "second", WALRate: 50 * mbit}},
	})
	require.Contains(t, grant.Copies["first"].Blocker, "750Mbit, above the limit of 700Mbit")
	require.Equal(t, api.CopyGrant{Limit: 300 * mbit}, grant.Copies["second"])
}

func TestASilentAgentKeepsItsFallbackLimitOutOfTheBudget(t *testing.T) {
	site := newTestSite(t)
	site.sendReport(api.LinkReport{Agent: "a", Copies: []api.CopyDemand{{Resource: "first", IsStarted: true}}})
	site.now = site.now.Add(GrantTimeout + time.Millisecond)
	grant := site.sendReport(api.LinkReport{Agent: "b", Copies: []api.CopyDemand{{Resource: "second"}}})
	require.Equal(t, 300*mbit, grant.Copies["second"].Limit)
}

func TestTheMembersOfABatchWaitForCopiesButNotForEachOther(t *testing.T) {
	site := newTestSite(t)
	copying := api.LinkReport{Agent: "a", IsSeeding: true, Copies: []api.CopyDemand{{Resource: "fourth", IsStarted: true}}}
	site.sendReport(copying)
	handoffs := api.LinkReport{Agent: "b", IsHandoffActive: true, Handoffs: []api.HandoffDemand{
		{Resource: "first", WALRate: 200 * mbit, IsInBatch: true, IsAdmitted: true}, {Resource: "second", WALRate: 100 * mbit, IsInBatch: true},
	}}
	require.NotEmpty(t, site.sendReport(handoffs).HandoffBlockers["second"])
	copying.IsSeeding = false
	site.sendReport(copying)
	require.Empty(t, site.sendReport(handoffs).HandoffBlockers["second"])
}

func TestHandoffWaitsForCopiesToPauseAndForRoomOnTheLink(t *testing.T) {
	site := newTestSite(t)
	copying := api.LinkReport{Agent: "a", IsSeeding: true, Copies: []api.CopyDemand{{Resource: "fourth", IsStarted: true}}}
	require.False(t, site.sendReport(copying).IsPaused)
	handoffs := api.LinkReport{Agent: "b", IsHandoffActive: true, Handoffs: []api.HandoffDemand{
		{Resource: "first", WALRate: 200 * mbit}, {Resource: "second", WALRate: 100 * mbit}, {Resource: "third", WALRate: 10 * mbit},
	}}
	require.Equal(t, "agent a has not paused its copies yet", site.sendReport(handoffs).HandoffBlockers["first"])
	require.True(t, site.sendReport(copying).IsPaused)
	copying.IsSeeding = false
	site.sendReport(copying)
	require.Equal(t, map[string]string{
		"first": "", "second": "its WAL would raise the rate of concurrent handoffs to 300Mbit, above the limit of 250Mbit", "third": "",
	}, site.sendReport(handoffs).HandoffBlockers)
}
