package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/mysql/digest"
	"siteshift.example/siteshift/internal/agent/mysql/gtid"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/link"
)

// One round of a verification gives every server a snapshot with the same transactions. Each standby stops its applier, and goes on
// acknowledging. The primary then takes its snapshot, and each standby applies its log up to exactly that one's GTIDs.

const (
	// snapshotStallTimeout bounds the time for which the primary's commits wait for a snapshot. It grows with every fifth failure, for a slow disk.
	snapshotStallTimeout = 100 * time.Millisecond
	// applierPauseTimeout bounds the time for which a standby waits for the primary's snapshot.
	applierPauseTimeout = 30 * time.Second
	applierPollInterval = 5 * time.Millisecond
)

// scanRequest follows the empty frame with which a standby reports its stopped applier.
type scanRequest struct {
	GTIDs  gtid.Set       `json:"gtids"`
	Tables []digest.Table `json:"tables"`
}

// scanResult describes one table. A server scans no table after one with an Error.
type scanResult struct {
	digest.Digest
	IsMissing bool   `json:"is_missing,omitempty"`
	Error     string `json:"error,omitempty"`
}

func scanTables(ctx context.Context, snapshot *digest.Snapshot, tables []digest.Table) (results []scanResult) {
	for _, table := range tables {
		found, err := snapshot.ScanTable(ctx, table)
		if err != nil && !errors.Is(err, sql.ErrNoRows) {
			return append(results, scanResult{Error: err.Error()})
		}
		results = append(results, scanResult{Digest: found, IsMissing: err != nil})
	}
	return results
}

// beginSnapshot keeps further transactions from the log, and so from committing, until the server has committed all that the log has.
func (c *capture) beginSnapshot(ctx context.Context, running *server, snapshot *digest.Snapshot, failureCount int) (gtid.Set, domain.Position, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	state := c.log.GetState()
	// A canceled statement would end the snapshot's connection, so only the caller's context does that.
	stalling, cancel := context.WithTimeout(ctx, snapshotStallTimeout*time.Duration(1+failureCount/5))
	defer cancel()
	err := clock.WaitUntil(stalling, promotionPollInterval, func() error { return running.checkExecutedEquals(ctx, state.GTIDs, c.log) })
	if err == nil {
		err = errors.Join(snapshot.Begin(ctx), running.checkExecutedEquals(ctx, state.GTIDs, c.log))
	}
	return state.GTIDs, state.GetEnd(), err
}

func (s *server) checkExecutedEquals(ctx context.Context, expected gtid.Set, log *txlog.Log) error {
	executed, err := s.readExecuted(ctx)
	missing, excess := expected.Subtract(executed), executed.Subtract(expected).Subtract(getPurgedGTIDs(log.GetProperties()))
	if err == nil && len(missing)+len(excess) > 0 {
		err = fmt.Errorf("the server lacks the transactions [%s] of the snapshot, and has [%s] beyond it", missing, excess)
	}
	return err
}

// applierPause lets one verification at a time control a server's applier.
type applierPause struct {
	// owner is held for as long as the applier may be stopped.
	owner  sync.Mutex
	mutex  sync.Mutex
	cancel context.CancelFunc
}

func (p *applierPause) setCancel(cancel context.CancelFunc) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancel = cancel
}

// interrupt ends the current pause, if there is one.
func (p *applierPause) interrupt() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cancel != nil {
		p.cancel()
	}
}

// ServeQueries is a standby's part of one round, for the primary's agent at the other end of connection.
func (e *Engine) ServeQueries(ctx context.Context, connection net.Conn) error {
	running, err := e.getReadyServer()
	if err != nil || running.replay.Load() == nil || e.capture.Load() != nil {
		return errors.Join(errors.New("the server is not a standby"), err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(running.lifetime, cancel)()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	// The caller's first connection only probes the standby.
	if err := link.ReadFrame(connection, new(struct{})); err != nil {
		return err
	}
	snapshot, err := digest.Connect(ctx, running.openPool(), e.Budget)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	tables, err := running.replay.Load().beginSnapshot(ctx, cancel, connection, snapshot)
	if err != nil {
		slog.Info("the standby has taken no snapshot for a verification", "resource", e.Resource.Name, "error", err)
		return err
	}
	return link.WriteFrame(connection, scanTables(ctx, snapshot, tables))
}

// beginSnapshot returns the tables to scan. cancel ends ctx, which it does once the peer has closed connection.
func (r *replayer) beginSnapshot(ctx context.Context, cancel context.CancelFunc, connection net.Conn, snapshot *digest.Snapshot) ([]digest.Table, error) {
	r.pause.owner.Lock()
	defer r.pause.owner.Unlock()
	r.pause.setCancel(cancel)
	defer r.pause.setCancel(nil)
	// A canceled statement would go on in the server. The first one removes the condition, and checkThreads repeats the second.
	runStatements := func(statements ...string) error { return r.server.runStatements(r.server.lifetime, statements...) }
	defer func() { _ = runStatements("STOP REPLICA SQL_THREAD", "START REPLICA SQL_THREAD") }()
	if err := errors.Join(runStatements("STOP REPLICA SQL_THREAD"), link.WriteFrame(connection, struct{}{})); err != nil {
		return nil, err
	}
	var request scanRequest
	if err := errors.Join(connection.SetReadDeadline(time.Now().Add(applierPauseTimeout)), link.ReadFrame(connection, &request), connection.SetReadDeadline(time.Time{})); err != nil {
		return nil, err
	}
	go func() {
		_, _ = connection.Read(make([]byte, 1))
		cancel()
	}()
	if err := runStatements(fmt.Sprintf("START REPLICA SQL_THREAD UNTIL SQL_AFTER_GTIDS = '%s'", request.GTIDs)); err != nil {
		return nil, err
	}
	if err := r.awaitApplied(ctx, request.GTIDs); err != nil {
		return nil, err
	}
	return request.Tables, errors.Join(snapshot.Begin(ctx), r.server.checkExecutedEquals(ctx, request.GTIDs, r.log))
}

// awaitApplied fails if the applier has stopped short of expected.
func (r *replayer) awaitApplied(ctx context.Context, expected gtid.Set) error {
	for {
		states, err := r.server.listNames(ctx, "SELECT SERVICE_STATE FROM performance_schema.replication_applier_status WHERE SERVICE_STATE = 'ON'")
		if err != nil {
			return err
		}
		executed, err := r.server.readExecuted(ctx)
		switch {
		case err != nil || executed.Covers(expected):
			return err
		case len(states) == 0:
			return errors.New("the server's replication has stopped; see its log")
		}
		if err := clock.Sleep(ctx, applierPollInterval); err != nil {
			return err
		}
	}
}
