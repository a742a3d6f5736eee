package retention

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/lag"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/repair"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
)

// The delay after a checkpoint that removes nothing doubles, since another slot or the archiver may need the WAL.
const minCheckpointDelay, maxCheckpointDelay = time.Second, 5 * time.Minute

// querier is a connection or a pool.
type querier interface {
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// Manager retains the WAL of one server.
type Manager struct {
	// RemoveSegments removes the segments before endLSN that precede the last checkpoint, and that no other slot or archiver needs.
	RemoveSegments func(endLSN domain.LSN) (count int, err error)
	// RunCheckpoint removes the rest of the released WAL. A standby needs a new checkpoint of the owner for that.
	RunCheckpoint func(context.Context) error

	server          *instance.Instance
	readProgress    func(context.Context) (engine.Progress, pgdata.History, error)
	readDiskSpace   func(path string) (durable.DiskSpace, error)
	statePath       string
	status          atomic.Pointer[api.WALRetention]
	slotLimit       atomic.Uint64
	isThrottling    atomic.Bool
	isCheckpointing atomic.Bool

	mutex   sync.Mutex
	readers map[string]domain.Position

	// AdvanceSlot owns the remaining fields.
	storedNames string
	writeRate   lag.Tracker
	// checkpointedLSN was the start of the oldest segment at checkpointedAt.
	checkpointedLSN domain.LSN
	checkpointedAt  time.Time
	checkpointDelay time.Duration
	// session is set while the slot is temporary.
	session *pgx.Conn
}

// NewManager starts no work.
func NewManager(server *instance.Instance, readProgress func(context.Context) (engine.Progress, pgdata.History, error)) (*Manager, error) {
	m := &Manager{
		server: server, readProgress: readProgress, readDiskSpace: durable.ReadDiskSpace, readers: map[string]domain.Position{},
		statePath: filepath.Join(server.Agent.StateDirectory, server.Resource.Name+".wal-readers"),
	}
	return m, m.loadReaders()
}

// GetStatus returns the result of the last AdvanceSlot, or nil.
func (m *Manager) GetStatus() *api.WALRetention { return m.status.Load() }

// AdvanceSlot releases the WAL that no reader needs, or that the disk cannot hold. isCurrent rejects the readers that are gone for good.
func (m *Manager) AdvanceSlot(ctx context.Context, isCurrent func(reader string) bool) error {
	var status *api.WALRetention
	defer func() { m.status.Store(status) }()
	progress, history, err := m.readProgress(ctx)
	if err != nil || progress.RefusesConnections {
		return err
	}
	slotLSN, keepSize, err := m.ensureSlot(ctx)
	if err != nil {
		if errors.Is(err, errNoFreeSlot) {
			status = &api.WALRetention{Blocker: err.Error()}
		}
		return err
	}
	o, err := m.observeLog(progress)
	if err != nil {
		return err
	}
	o.readers = m.listReaders(isCurrent, repair.Upstream{Position: progress.Position, History: history}, slotLSN)
	result := computePlan(o)
	status = m.buildStatus(o, result)
	// The call also resets idle_replication_slot_timeout.
	const query = "SELECT FROM pg_replication_slot_advance($1, $2::text::pg_lsn)"
	if err := m.getSlotOwner().QueryRow(ctx, query, slots.RetentionSlotName, max(result.restartLSN, slotLSN).String()).Scan(); err != nil {
		return err
	}
	if releasedLSN := min(result.restartLSN, subtractClamped(o.endLSN, keepSize)); o.disk.FreeSize < getReserveSize(o.disk) {
		var count int
		if count, err = m.RemoveSegments(releasedLSN); count == 0 && o.oldestLSN+getReleaseSize(o.disk) <= releasedLSN {
			m.requestCheckpoint(ctx, o.oldestLSN)
		}
	}
	return errors.Join(err, m.storeReaders(o.readers))
}

// getReleaseSize returns the removable WAL that justifies a checkpoint.
func getReleaseSize(disk durable.DiskSpace) domain.LSN {
	return domain.LSN(max(disk.FreeSize/4, maxUnsavedSize))
}

var errNoFreeSlot = errors.New("only wal_keep_size retains WAL until a replication slot is free, or the server has restarted")

// ensureSlot creates the slot, or replaces an invalidated one. It returns its restart_lsn, and wal_keep_size.
func (m *Manager) ensureSlot(ctx context.Context) (slotLSN, keepSize domain.LSN, err error) {
	const query = `SELECT coalesce((SELECT restart_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost'), 0)::int8,
		pg_size_bytes(current_setting('wal_keep_size')), pg_size_bytes(current_setting('max_slot_wal_keep_size')),
		(SELECT count(*) FROM pg_replication_slots WHERE slot_name <> $1) < current_setting('max_replication_slots')::int`
	const createQuery = `SELECT (lsn - '0/0')::int8 FROM pg_create_physical_replication_slot($1, true, $2)`
	var maxSlotSize int64
	var hasFreeSlot bool
	pool := m.server.Pool
	if err := pool.QueryRow(ctx, query, slots.RetentionSlotName).Scan(&slotLSN, &keepSize, &maxSlotSize, &hasFreeSlot); err != nil {
		return 0, 0, err
	}
	if m.slotLimit.Store(0); maxSlotSize >= 0 {
		m.slotLimit.Store(max(uint64(maxSlotSize), uint64(keepSize), maxUnsavedSize))
	}
	if slotLSN != 0 {
		return slotLSN, keepSize, nil
	} else if !hasFreeSlot {
		return 0, 0, errNoFreeSlot
	}
	m.forgetPositions()
	_, err = pool.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", slots.RetentionSlotName)
	if err == nil {
		err = m.getSlotOwner().QueryRow(ctx, createQuery, slots.RetentionSlotName, m.session != nil).Scan(&slotLSN)
	}
	return slotLSN, keepSize, err
}

func (m *Manager) observeLog(progress engine.Progress) (observation, error) {
	log, err := m.server.OpenLog()
	if err != nil {
		return observation{}, err
	}
	segments, listErr := log.ListSegments()
	disk, err := m.readDiskSpace(log.Directory)
	o := observation{
		endLSN: progress.Position.LSN, savedLSN: progress.MajorityLSN, oldestLSN: progress.Position.LSN,
		segmentSize: log.SegmentSize, slotLimit: domain.LSN(m.slotLimit.Load()), disk: disk,
	}
	if progress.IsStandby {
		o.savedLSN = o.endLSN
	}
	for _, segment := range segments {
		o.oldestLSN = min(o.oldestLSN, segment.Start)
	}
	return o, errors.Join(listErr, err)
}

func (m *Manager) buildStatus(o observation, result plan) *api.WALRetention {
	const maxRemainingTime = 365 * 24 * time.Hour
	m.writeRate.ObservePrimary(time.Now(), o.endLSN)
	m.writeRate.ObserveReplay(o.endLSN)
	status := &api.WALRetention{
		Reader: result.reader, RetainedBytes: uint64(o.endLSN - result.readerLSN), RemainingBytes: uint64(result.remainingSize),
	}
	byteRate := max(float64(m.writeRate.ComputeWriteRate(time.Now()))/8, 1)
	status.RemainingTime = time.Duration(min(float64(result.remainingSize)/byteRate, maxRemainingTime.Seconds())) * time.Second
	if m.isThrottling.Load() {
		status.Blocker = fmt.Sprintf("writers are throttled until a standby has flushed %d MiB more", subtractClamped(o.endLSN, o.savedLSN)>>20)
	}
	return status
}

// requestCheckpoint calls RunCheckpoint in the background, unless that is running.
func (m *Manager) requestCheckpoint(ctx context.Context, oldestLSN domain.LSN) {
	if oldestLSN != m.checkpointedLSN {
		m.checkpointDelay = 0
	}
	if time.Since(m.checkpointedAt) < m.checkpointDelay || !m.isCheckpointing.CompareAndSwap(false, true) {
		return
	}
	m.checkpointedLSN, m.checkpointedAt = oldestLSN, time.Now()
	m.checkpointDelay = min(max(2*m.checkpointDelay, minCheckpointDelay), maxCheckpointDelay)
	go func() {
		defer m.isCheckpointing.Store(false)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxCheckpointDelay)
		defer cancel()
		err := m.RunCheckpoint(ctx)
		slog.Warn("ran a checkpoint to remove WAL, since its disk is short of space", "resource", m.server.Resource.Name, "error", err)
	}()
}

// SetTemporary decides whether the slot ends with the agent. It must on a primary that is being adopted, which still commits without
// its agent. It must not run concurrently with AdvanceSlot.
func (m *Manager) SetTemporary(ctx context.Context, isTemporary bool) (err error) {
	if isTemporary && (m.session == nil || m.session.IsClosed()) {
		m.session, err = m.server.Connector.ConnectHome(ctx)
	} else if !isTemporary && m.session != nil {
		// The end of the session drops the slot too, but only later.
		_, _ = m.session.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE active_pid = pg_backend_pid()")
		err = m.session.Close(ctx)
		m.session = nil
	}
	return err
}

func (m *Manager) getSlotOwner() querier {
	if m.session != nil {
		return m.session
	}
	return m.server.Pool
}
