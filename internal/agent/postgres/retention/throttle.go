package retention

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	throttleCheckInterval = 100 * time.Millisecond
	// suspensionDuration is short, since a suspended process may hold a lock that others need.
	suspensionDuration   = 200 * time.Millisecond
	throttleQueryTimeout = time.Second
)

// ThrottleWriters runs on a primary until ctx ends. No process is suspended when it returns.
func (m *Manager) ThrottleWriters(ctx context.Context) error {
	defer m.isThrottling.Store(false)
	for ctx.Err() == nil {
		var pids []int
		disk, err := m.readDiskSpace(m.server.WALDirectory)
		if limit := getUnsavedLimit(disk, domain.LSN(m.slotLimit.Load())); err == nil && limit != 0 {
			pids = m.listWriters(ctx, limit)
		}
		m.isThrottling.Store(len(pids) > 0)
		if len(pids) == 0 {
			_ = clock.Sleep(ctx, clock.UntilTick(throttleCheckInterval))
		} else {
			m.suspendProcesses(ctx, pids, disk.FreeSize < cancelFreeSize)
		}
	}
	return ctx.Err()
}

// listWriters returns the processes that may be writing WAL, if more than limit bytes are unsaved. VACUUM, and a scan that
// sets hint bits, have no transaction ID.
func (m *Manager) listWriters(ctx context.Context, limit domain.LSN) (pids []int) {
	const query = `SELECT array(SELECT pid FROM pg_stat_get_activity(NULL) WHERE pg_current_wal_lsn() > $1::text::pg_lsn AND state = 'active'
		AND backend_type <> 'walsender' AND application_name <> current_setting('application_name')
		AND coalesce(wait_event_type, '') NOT IN ('Lock', 'Activity') AND coalesce(wait_event, '') NOT IN ('SyncRep', 'PgSleep')
		AND (backend_xid IS NOT NULL OR query_start < now() - interval '0.1 s'))`
	ctx, cancel := context.WithTimeout(ctx, throttleQueryTimeout)
	defer cancel()
	if savedLSN := m.server.Downstreams.GetMajorityLSN(); savedLSN != 0 {
		// The next round repeats a query that fails.
		_ = m.server.Pool.QueryRow(ctx, query, (savedLSN + limit).String()).Scan(&pids)
	}
	return pids
}

func (m *Manager) suspendProcesses(ctx context.Context, pids []int, cancelsStatements bool) {
	children, _ := engine.ListChildren(m.server.Process.GetPID())
	var processes []*os.Process
	for _, pid := range slices.DeleteFunc(pids, func(pid int) bool { return !slices.Contains(children, pid) }) {
		// Each call fails only if the process has exited.
		process, _ := os.FindProcess(pid)
		_ = process.Signal(syscall.SIGSTOP)
		if cancelsStatements {
			slog.Warn("cancelling a statement, since WAL that no standby has fills the disk", "resource", m.server.Resource.Name, "pid", pid)
			_ = process.Signal(syscall.SIGINT)
		}
		processes = append(processes, process)
	}
	_ = clock.Sleep(ctx, suspensionDuration)
	for _, process := range processes {
		_ = errors.Join(process.Signal(syscall.SIGCONT), process.Release())
	}
}
