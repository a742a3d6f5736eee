package postgres

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func TestADetachStopsAServerThatASealHasSuspended(t *testing.T) {
	database := startTestDatabase(t)
	replica := inventory.Replica{Address: database.Address, DataDirectory: database.dataDirectory}
	management, err := engine.OpenManagementFile(domain.KindPostgres, replica)
	require.NoError(t, err)
	process := engine.NewProcess(database.dataDirectory, os.DevNull, func() {})
	e, err := New(engine.Config{Resource: inventory.Resource{Name: "r"}, Replica: replica, Process: process, Downstreams: &engine.Downstreams{}, Management: management,
		Agent: inventory.Agent{SocketDirectory: database.Directory, PostgresBinDirectory: database.BinDirectory}})
	require.NoError(t, err)
	id, err := e.findServer()
	require.NoError(t, err)
	require.NoError(t, process.Attach(id))
	e.setSealMethod(sealedByPause)
	require.NoError(t, process.Pause())
	process.Forget()
	defer func() { _ = process.Attach(id); _ = process.Resume() }()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = e.Release(ctx, engine.ReleaseOrder{DetachReplicaRequest: api.DetachReplicaRequest{Step: api.DetachRelease}})
	require.NoError(t, err)
	control, err := readControlFile(database.dataDirectory)
	require.NoError(t, err)
	require.EqualValues(t, controlStateShutDown, control.State)
}
