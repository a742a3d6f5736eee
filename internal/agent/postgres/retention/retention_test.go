package retention

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/durable"
)

const mebibyte, gibibyte = 1 << 20, 1 << 30

func TestWALIsKeptForTheLeastAdvancedReaderWhileTheDiskAllows(t *testing.T) {
	o := observation{
		endLSN: 50 * gibibyte, savedLSN: 40 * gibibyte, oldestLSN: 9 * gibibyte, segmentSize: 16 * mebibyte,
		disk:    durable.DiskSpace{TotalSize: 100 * gibibyte, FreeSize: 7 * gibibyte},
		readers: map[string]domain.LSN{"overrun": 8 * gibibyte, OtherSite: 10 * gibibyte, "standby": 40 * gibibyte},
	}
	require.Equal(t, plan{restartLSN: 10*gibibyte - o.segmentSize, reader: OtherSite, readerLSN: 10 * gibibyte, remainingSize: 3 * gibibyte}, computePlan(o))
	o.disk.FreeSize = 2 * gibibyte
	require.Equal(t, 11*gibibyte+o.segmentSize, computePlan(o).restartLSN, "the reserve lacks 2 GiB")
	require.Zero(t, getUnsavedLimit(o.disk, 0), "no writer is throttled yet")
	o.slotLimit = 40 * gibibyte
	require.EqualValues(t, 30*gibibyte, computePlan(o).restartLSN)
	o.oldestLSN, o.disk.FreeSize = 39*gibibyte, 0
	require.Equal(t, o.savedLSN-o.segmentSize, computePlan(o).restartLSN, "a full disk keeps what no standby has")
}

type fixture struct {
	*Manager
	t        *testing.T
	runSQL   func(...string) *pgx.Conn
	freeSize atomic.Uint64
}

func startFixture(t *testing.T, settings ...string) *fixture {
	config := instancetest.NewConfig(t, testserver.StartPostgres(t, append(settings, "wal_keep_size=0")...))
	config.Agent.StateDirectory = t.TempDir()
	server, err := instance.New(config)
	require.NoError(t, err)
	f := &fixture{t: t, runSQL: instancetest.OpenSession(t, server), Manager: &Manager{server: server}}
	instancetest.AttachProcess(t, server)
	server.Downstreams.Admit(true, false)
	f.freeSize.Store(gibibyte)
	f.restartAgent()
	return f
}

func (f *fixture) restartAgent() {
	manager, err := NewManager(f.server, func(context.Context) (engine.Progress, pgdata.History, error) {
		return engine.Progress{Position: f.readPosition(), MajorityLSN: f.server.Downstreams.GetMajorityLSN()}, nil, nil
	})
	require.NoError(f.t, err)
	manager.readDiskSpace = func(string) (durable.DiskSpace, error) {
		return durable.DiskSpace{TotalSize: 2 * gibibyte, FreeSize: f.freeSize.Load()}, nil
	}
	manager.RunCheckpoint = func(ctx context.Context) error {
		_, err := f.server.Pool.Exec(ctx, "CHECKPOINT")
		return err
	}
	manager.RemoveSegments = func(domain.LSN) (int, error) { return 0, nil }
	f.Manager = manager
}

func (f *fixture) readPosition() domain.Position {
	position := domain.Position{Timeline: 1}
	require.NoError(f.t, f.runSQL().QueryRow(f.t.Context(), "SELECT (pg_current_wal_lsn() - '0/0')::int8").Scan(&position.LSN))
	return position
}

func (f *fixture) acknowledgeLog() {
	f.server.Downstreams.Register(false, false, func() {}).Acknowledge(f.readPosition().LSN)
}

// isRetained writes 6 segments, advances the slot, runs statements, and reports whether the WAL at position still exists.
func (f *fixture) isRetained(position domain.Position, statements ...string) bool {
	for range 6 {
		f.runSQL("SELECT pg_logical_emit_message(true, '', '')", "SELECT pg_switch_wal()")
	}
	require.NoError(f.t, f.AdvanceSlot(f.t.Context(), isAnyReader))
	require.Eventually(f.t, func() bool { return !f.isCheckpointing.Load() }, time.Minute, time.Millisecond)
	f.runSQL(statements...)
	log, err := f.server.OpenLog()
	require.NoError(f.t, err)
	return log.HasSegment(pgdata.Segment{Timeline: 1, Start: position.LSN - position.LSN%log.SegmentSize})
}

func isAnyReader(string) bool { return true }

func TestAServerKeepsTheWALOfAnAbsentReaderUntilItsDiskIsShortOfSpace(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	require.NoError(t, f.AdvanceSlot(t.Context(), isAnyReader))
	position := f.readPosition()
	f.freeSize.Store(0)
	require.True(t, f.isRetained(position, "CHECKPOINT"), "no standby has it")
	f.freeSize.Store(gibibyte)
	f.acknowledgeLog()
	f.ObserveReader(OtherSite, position)
	require.True(t, f.isRetained(position, "CHECKPOINT"))
	require.Equal(t, OtherSite, f.GetStatus().Reader)
	require.EqualValues(t, gibibyte-minReserveSize, f.GetStatus().RemainingBytes)
	f.restartAgent()
	require.True(t, f.isRetained(position, "CHECKPOINT"), "the reader's position is unknown")
	f.acknowledgeLog()
	f.freeSize.Store(200 * mebibyte)
	require.False(t, f.isRetained(position))
}

func TestTheSlotOfAPrimaryThatIsBeingAdoptedEndsWithItsAgent(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, expected := range []bool{true, true, false} {
		require.NoError(t, f.SetTemporary(t.Context(), expected))
		require.NoError(t, f.AdvanceSlot(t.Context(), isAnyReader))
		var isTemporary bool
		require.NoError(t, f.runSQL().QueryRow(t.Context(), "SELECT temporary FROM pg_replication_slots").Scan(&isTemporary))
		require.Equal(t, expected, isTemporary)
	}
}

func TestAServerWithoutAFreeSlotReportsThat(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "max_replication_slots=0")
	require.ErrorIs(t, f.AdvanceSlot(t.Context(), isAnyReader), errNoFreeSlot)
	require.Contains(t, f.GetStatus().Blocker, "replication slot")
}

func TestAWriterThatOutrunsEveryStandbyIsThrottledAndThenCancelled(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.acknowledgeLog()
	f.freeSize.Store(minReserveSize - 1)
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { _ = f.ThrottleWriters(ctx) })
	writer, err := f.server.ConnectDatabase(ctx, instance.AdminDatabase)
	require.NoError(t, err)
	result := make(chan error, 1)
	tasks.Go(func() {
		_, err := writer.Exec(ctx, "SET application_name = writer; SELECT count(pg_logical_emit_message(true, '', '')) FROM (SELECT generate_series(1, 20000000)) AS series")
		result <- err
	})
	for range 2 {
		require.Eventually(t, f.isThrottling.Load, time.Minute, time.Millisecond)
		require.Eventually(t, func() bool { return engine.ReadActivity(int(writer.PgConn().PID())).IsStopped }, time.Minute, time.Millisecond)
		f.acknowledgeLog()
		require.Eventually(t, func() bool { return !f.isThrottling.Load() }, time.Minute, time.Millisecond)
	}
	f.freeSize.Store(cancelFreeSize - 1)
	require.ErrorContains(t, <-result, "canceling statement")
}
