package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

// damagingUpstream zeroes the WAL from damagedLSN on, in the first stream that gets that far, or in each if isPermanent.
type damagingUpstream struct {
	unreachableUpstream
	primary     *Engine
	damagedLSN  domain.LSN
	isPermanent bool
	// isCopyStarted is set by the checkpoint that precedes a copy.
	hasSentDamage, isCopyStarted atomic.Bool
}

func (*damagingUpstream) ReportStreaming(domain.Position) {}

func (u *damagingUpstream) RunCheckpoint(context.Context) error {
	u.isCopyStarted.Store(true)
	return net.ErrClosed
}

func (u *damagingUpstream) Dial(ctx context.Context, _ bool) (net.Conn, engine.Description, error) {
	description, err := u.primary.Describe(ctx)
	if err != nil {
		return nil, description, err
	}
	server, err := u.primary.DialSocket(ctx)
	if err != nil {
		return nil, description, err
	}
	standby, relayed := net.Pipe()
	go func() { _ = engine.Relay(ctx, relayed, server, engine.CopyBytes, u.forwardReplies) }()
	return standby, description, nil
}

func (u *damagingUpstream) forwardReplies(ctx context.Context, destination io.Writer, source io.Reader) error {
	// With loginLatency, a new WAL receiver is not faster than the replay that terminates it.
	const loginLatency, walHeaderSize = 200 * time.Millisecond, 25
	isDamaging, server := u.isPermanent || !u.hasSentDamage.Load(), pgproto3.NewFrontend(source, nil)
	err := clock.Sleep(ctx, loginLatency)
	for err == nil {
		message, receiveErr := server.Receive()
		if receiveErr != nil {
			return receiveErr
		}
		if data, isData := message.(*pgproto3.CopyData); isData && isDamaging && data.Data[0] == 'w' {
			start := domain.LSN(binary.BigEndian.Uint64(data.Data[1:]))
			if offset := walHeaderSize + int(max(start, u.damagedLSN)-start); offset < len(data.Data) {
				clear(data.Data[offset:])
				u.hasSentDamage.Store(true)
			}
		}
		encoded, encodeErr := message.Encode(nil)
		_, err = destination.Write(encoded)
		err = errors.Join(encodeErr, err)
	}
	return err
}

// restartTestStandby replaces Engine.startServer, which cannot start PostgreSQL if the test runs as root.
func restartTestStandby(t *testing.T, e *Engine, server *testserver.Postgres) {
	e.Pool.Reset()
	e.streams.ReplayLSN.Store(0)
	e.streams.VerifiedLSN.Store(0)
	require.NoError(t, errors.Join(e.listenForReceiver(), e.Configuration.RemoveLockFiles(), server.GetAccount().GrantOwnership(server.Directory)))
	// The PID in the socket's lock file may still belong to a zombie.
	require.NoError(t, files.RemoveIfPresent(fmt.Sprintf("%s/.s.PGSQL.%d.lock", server.Directory, server.Port)))
	logPath := filepath.Join(server.Directory, "restart.log")
	command := exec.CommandContext(t.Context(), e.GetToolPath("pg_ctl"), "restart", "--timeout=600", "--log="+logPath, "--pgdata="+e.DataDirectory)
	command.Dir = server.Directory
	server.GetAccount().PrepareCommand(command)
	output, err := command.CombinedOutput()
	log, _ := os.ReadFile(logPath)
	require.NoError(t, err, "%s%s", output, log)
	instancetest.AttachProcess(t, e.Instance)
}

func TestAStandbyFetchesADamagedTailAgainAndIsCopiedOnlyIfItStaysDamaged(t *testing.T) {
	t.Parallel()
	for name, isPermanent := range map[string]bool{"transient": false, "permanent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := testserver.StartPostgres(t, "wal_keep_size=1GB")
			upstream := &damagingUpstream{primary: newTestEngine(t, server), isPermanent: isPermanent}
			runSQL := instancetest.OpenSession(t, upstream.primary.Instance)
			standbyServer := server.StartCopy(t, func(directory string) { copyBaseBackup(t, server, directory, "-R") })
			standby := newManagedEngine(t, standbyServer)
			standby.KillServer()
			settings := fmt.Sprintf("wal_retrieve_retry_interval = 5\nprimary_conninfo = 'host=%s port=%s user=%s'\n", standby.SocketDirectory, instance.StreamTunnelPort, server.User)
			instancetest.WriteFile(t, settings, standby.DataDirectory, "postgresql.auto.conf")
			require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT (pg_logical_emit_message(true, '', '') - '0/0')::int8").Scan(&upstream.damagedLSN))

			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			clock.RunUntil(ctx, func() bool {
				progress, _ := standby.ReadProgress(ctx)
				return progress.Position.LSN > upstream.damagedLSN || upstream.isCopyStarted.Load()
			}, func(ctx context.Context) {
				for clock.Sleep(ctx, 10*time.Millisecond) == nil {
					if standby.Process.GetPID() == 0 {
						restartTestStandby(t, standby, standbyServer)
					}
					t.Log(standby.Follow(ctx, upstream))
				}
			})
			require.NoError(t, ctx.Err(), "the standby has neither passed %s nor begun a copy", upstream.damagedLSN)
			require.True(t, upstream.hasSentDamage.Load())
			require.Equal(t, isPermanent, upstream.isCopyStarted.Load())
		})
	}
}
