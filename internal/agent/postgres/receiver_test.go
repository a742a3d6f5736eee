package postgres

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAStandbyWhoseWALReceiverDoesNotConnectIsRestarted(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	upstream := &damagingUpstream{primary: newTestEngine(t, server)}
	instancetest.OpenSession(t, upstream.primary.Instance)
	standbyServer := server.StartCopy(t, func(directory string) { copyBaseBackup(t, server, directory, "-R") })
	standby := newManagedEngine(t, standbyServer)
	standby.KillServer()
	instancetest.WriteFile(t, "primary_conninfo = 'invalid_option=1'\n", standby.DataDirectory, "postgresql.auto.conf")
	restartTestStandby(t, standby, standbyServer)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	require.ErrorIs(t, standby.Follow(ctx, upstream), errNeedsRestart)
	require.Zero(t, standby.Process.GetPID())
}
