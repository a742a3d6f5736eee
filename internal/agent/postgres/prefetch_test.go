package postgres

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/seeding"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// copyingUpstream serves only the WAL of a copy.
type copyingUpstream struct {
	unreachableUpstream
	primary     *Engine
	releasedLSN atomic.Uint64
}

func (u *copyingUpstream) DialCopy(ctx context.Context, part engine.CopyPart) (net.Conn, engine.Description, error) {
	source := seeding.Source{DataDirectory: u.primary.DataDirectory, Server: copiedServer{engine: u.primary}}
	source.ReleaseWAL = func(position domain.Position) { u.releasedLSN.Store(uint64(position.LSN)) }
	client, server := net.Pipe()
	go func() { _ = source.ServeCopy(ctx, server, part, nil) }()
	return client, engine.Description{}, nil
}

func TestAStandbyReceivesWALWhileItReplaysABacklog(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "wal_keep_size=1GB")
	upstream := &copyingUpstream{primary: newTestEngine(t, server)}
	execute := instancetest.OpenSession(t, upstream.primary.Instance)
	execute("CREATE TABLE public.entries ()")
	standby := newManagedEngine(t, server.StartCopy(t, func(directory string) { copyBaseBackup(t, server, directory, "-R") }))
	executeOnStandby := instancetest.OpenSession(t, standby.Instance)
	waitForStandby := func(condition string, arguments ...any) {
		t.Helper()
		require.Eventually(t, func() bool {
			return standby.Pool.QueryRow(t.Context(), "SELECT WHERE "+condition, arguments...).Scan() == nil
		}, 2*time.Minute, 10*time.Millisecond, condition)
	}
	writeSegments := func() (end domain.LSN) {
		for range minBacklogSegmentCount + 1 {
			execute("INSERT INTO public.entries DEFAULT VALUES")
			require.NoError(t, upstream.primary.Pool.QueryRow(t.Context(), "SELECT (pg_switch_wal() - '0/0')::int8").Scan(&end))
		}
		return end
	}
	waitForStandby("EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')")
	executeOnStandby("SELECT pg_wal_replay_pause()")
	waitForStandby("pg_get_wal_replay_pause_state() = 'paused'")
	waitForStandby("pg_last_wal_receive_lsn() >= $1::text::pg_lsn", writeSegments().String())
	executeOnStandby("ALTER SYSTEM SET primary_conninfo = ''")
	var receiverPID int
	require.NoError(t, standby.Pool.QueryRow(t.Context(), "SELECT pid FROM pg_stat_wal_receiver WHERE pg_reload_conf()").Scan(&receiverPID))
	// The reload may have ended it.
	_ = syscall.Kill(receiverPID, syscall.SIGTERM)
	waitForStandby("NOT EXISTS (TABLE pg_stat_wal_receiver)")

	require.NoError(t, standby.listenForReceiver())
	standby.source.Position.Timeline = 1
	standby.Resource.ReadReplicas = []inventory.Replica{{Agent: standby.Agent.Name}}
	_, _, isDue := standby.findBacklog(t.Context())
	require.False(t, isDue, "on a read replica")
	standby.Resource.ReadReplicas = nil
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	follower.Go(func() {
		for ctx.Err() == nil {
			_ = standby.streamWAL(ctx, upstream, nil, false, func() {})
		}
	})
	end := writeSegments()
	require.Eventually(t, func() bool { return upstream.releasedLSN.Load() >= uint64(end) }, 2*time.Minute, 10*time.Millisecond)
	cancel()
	follower.Wait()
	require.NoError(t, server.GetAccount().GrantOwnership(standby.WALDirectory))
	executeOnStandby("SELECT pg_wal_replay_resume()")
	waitForStandby("(SELECT count(*) FROM public.entries) = $1", 2*(minBacklogSegmentCount+1))
}
