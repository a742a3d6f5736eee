package agent

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

// synchronizedEngine is a standby that has everything that its upstream has.
type synchronizedEngine struct{ engine.Engine }

func (synchronizedEngine) ReadProgress(context.Context) (engine.Progress, error) {
	return engine.Progress{IsStandby: true, IsSynchronized: true}, nil
}

func TestAStandbyReportsWhetherItHasCaughtUpOnlyWithinItsSite(t *testing.T) {
	agents := []inventory.Agent{
		{Node: inventory.Node{Name: "self", Site: "ridge"}},
		{Node: inventory.Node{Name: "local", Site: "ridge"}},
		{Node: inventory.Node{Name: "remote", Site: "north"}},
	}
	s := &supervisor{engine: synchronizedEngine{}, agent: &agent{config: agents[0], inventory: inventory.NewLive(&inventory.Inventory{Agents: agents})}}
	directory := t.TempDir()
	s.process = engine.NewProcess(directory, filepath.Join(directory, "server.log"), func() {})
	s.process.SetOwned(true)
	require.NoError(t, s.process.Start("sleep", []string{"600"}))
	defer s.process.Kill()
	for _, upstreamName := range []string{"local", "remote", "local"} {
		ctx, cancel := context.WithCancel(t.Context())
		goal := ownership.Goal{Mode: ownership.ModeFollow, Upstream: upstreamName}
		s.onChange = func() {}
		upstream{supervisor: s, goal: goal}.ReportStreaming(domain.Position{Timeline: 2, LSN: 1})
		s.onChange = cancel
		s.pollStandby(ctx, goal)
		require.True(t, s.getReport().CaughtUp)
		require.Equal(t, upstreamName == "local", s.getReport().CaughtUpLocally, upstreamName)
	}
}
