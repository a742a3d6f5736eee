package agent

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

type resumableEngine struct {
	engine.Engine
	assumedEpoch domain.Epoch
}

func (*resumableEngine) ResumePrimary(context.Context, engine.ProcessID) error { return nil }

func (e *resumableEngine) AssumeEpoch(epoch domain.Epoch) { e.assumedEpoch = epoch }

// AssumeEpoch scans the log, and the node cannot renew its lease before resumePrimary has returned.
func TestAResumedPrimaryAssumesItsEpochBesideTheNode(t *testing.T) {
	management, err := engine.OpenManagementFile(domain.KindPostgres, inventory.Replica{DataDirectory: t.TempDir() + "/data"})
	require.NoError(t, err)
	require.NoError(t, writeSuspension(management.GetSuspensionPath(), suspension{Incarnation: 1, Epoch: 7}))
	server := &resumableEngine{}
	s := &supervisor{engine: server, management: management, maintenance: noMaintenance{}, logger: slog.New(slog.DiscardHandler), cancelSealWatch: func() {}}
	s.resumePrimary(t.Context())
	require.Zero(t, server.assumedEpoch)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s.run(ctx)
	require.Equal(t, domain.Epoch(7), server.assumedEpoch)
}
