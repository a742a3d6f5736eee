package mysql

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/gtid"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/wakeup"
)

const (
	promotionPollInterval = time.Millisecond
	connectionTimeout     = 10 * time.Second
)

// replayer gives one run of a server the flushed part of the log, and finds how much of it the server has applied.
type replayer struct {
	server        *server
	log           *txlog.Log
	format        binlog.Event
	pause         applierPause
	dataDirectory string
	replicaName   string
	// environmentMutex is held during restartApplier.
	environmentMutex sync.Mutex

	// cursorMutex guards cursor, and pendingID, which is set while cursor is inside a transaction.
	cursorMutex sync.Mutex
	cursor      *txlog.Reader
	pendingID   gtid.ID

	mutex sync.Mutex
	// isFeeding is false until the log is known to be that of an elected primary, and while the server is one.
	isFeeding bool
	// hasConnected is set once the server has requested the log.
	hasConnected bool
	// receivedLSN is the end of what the server has in its relay log, or has applied.
	appliedLSN, receivedLSN domain.LSN
	// damage is set once the log cannot be read.
	damage  error
	failure applierFailure
	changed wakeup.Signal
}

// ensureReplayer starts the server and its replication. It needs data.
func (e *Engine) ensureReplayer(ctx context.Context) (*replayer, error) {
	running, err := e.ensureServer(ctx)
	if err != nil {
		return nil, err
	}
	if replay := running.replay.Load(); replay != nil {
		return replay, replay.log.GetProgress().Err
	}
	replay := &replayer{server: running, log: e.log.Load(), dataDirectory: e.Replica.DataDirectory, replicaName: e.getReplicaName()}
	if replay.log == nil {
		return nil, fmt.Errorf("%w: its data is not a copy that an agent has made; empty the data directory", engine.ErrNeedsOperator)
	}
	path, err := e.findLastBinlog()
	if err == nil {
		replay.format, err = binlog.ReadFormat(path)
	}
	if err != nil {
		return nil, err
	}
	// A table of another engine has no rows in a copy, and is not rolled back after a crash.
	if names, err := running.describeObjects(ctx, engineCheck); err != nil {
		return nil, err
	} else if names != "" {
		return nil, fmt.Errorf("%w: %s do not use InnoDB", errDiverged, names)
	}
	if err := e.configureSource(ctx, running); err != nil {
		return nil, err
	}
	executed, err := running.readExecuted(ctx)
	if err != nil {
		return nil, err
	}
	base, err := replay.log.FindBase(func(state txlog.State) bool { return executed.Covers(state.GTIDs) })
	if errors.Is(err, txlog.ErrPurged) {
		return nil, fmt.Errorf("%w: the data is older than the start of the log", errDiverged)
	} else if err != nil {
		return nil, err
	}
	if err := errors.Join(replay.skipTo(base.LSN), replay.advanceCursor(executed), running.runStatements(context.WithoutCancel(ctx), "START REPLICA")); err != nil {
		return nil, err
	}
	running.replay.Store(replay)
	running.backgroundTasks.Go(func() { replay.serveServer(running.lifetime, e.sourceListener) })
	return replay, nil
}

// update changes the fields that mutex guards.
func (r *replayer) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	r.receivedLSN = max(r.receivedLSN, r.appliedLSN)
	r.changed.NotifyAll()
}

func (r *replayer) setFeeding(isFeeding bool) { r.update(func() { r.isFeeding = isFeeding }) }

// stopFeeding returns once the server's variables are no longer changed for its applier.
func (r *replayer) stopFeeding() {
	r.environmentMutex.Lock()
	defer r.environmentMutex.Unlock()
	r.setFeeding(false)
}

func (r *replayer) checkFeeding() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isFeeding
}

// awaitConnection returns once the server has requested the log. Until then the replica could acknowledge only markers.
func (r *replayer) awaitConnection(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, connectionTimeout)
	defer cancel()
	return clock.WaitUntil(ctx, applierPollInterval, func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !r.hasConnected {
			return errors.New("the server's replication has not connected to the agent; see its log")
		}
		return nil
	})
}

func (r *replayer) getLSNs() (appliedLSN, receivedLSN domain.LSN) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.appliedLSN, r.receivedLSN
}

func (r *replayer) getDamage() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.damage
}

// readRecord notes a damaged record.
func (r *replayer) readRecord(reader *txlog.Reader) (txlog.Record, error) {
	record, err := reader.ReadRecord()
	if errors.Is(err, txlog.ErrDamaged) {
		r.update(func() { r.damage = err })
	}
	return record, err
}

// skipTo takes an LSN up to which the server has every transaction.
func (r *replayer) skipTo(lsn domain.LSN) error {
	r.cursorMutex.Lock()
	defer r.cursorMutex.Unlock()
	cursor, err := r.log.NewReader(lsn)
	if err != nil {
		return err
	}
	if r.cursor != nil {
		r.cursor.Close()
	}
	r.cursor, r.pendingID = cursor, gtid.ID{}
	r.update(func() { r.appliedLSN = lsn })
	return nil
}

// advanceCursor passes the entries up to the first transaction that executed lacks.
func (r *replayer) advanceCursor(executed gtid.Set) error {
	r.cursorMutex.Lock()
	defer r.cursorMutex.Unlock()
	if err := r.getDamage(); err != nil {
		return err
	}
	appliedLSN := domain.LSN(0)
	for end := r.log.GetProgress().Flushed; r.cursor.LSN < end && (r.pendingID.Number == 0 || executed.Contains(r.pendingID)); {
		record, err := r.readRecord(r.cursor)
		if err != nil {
			return err
		}
		if record.GetKind() == txlog.KindBegin {
			transaction, _ := binlog.Event(record.GetPayload()).DecodeTransaction() // The log has decoded it before.
			r.pendingID = transaction.ID
		} else if record.IsLast() {
			appliedLSN, r.pendingID = r.cursor.LSN, gtid.ID{}
		}
	}
	if appliedLSN != 0 {
		r.update(func() { r.appliedLSN = appliedLSN })
	}
	return nil
}

// readAppliedLSN asks the server even if it has applied everything, so that a frozen one reports no position.
func (r *replayer) readAppliedLSN(ctx context.Context) (domain.LSN, error) {
	executed, err := r.server.readExecuted(ctx)
	if err == nil {
		err = r.advanceCursor(executed)
	}
	appliedLSN, _ := r.getLSNs()
	return appliedLSN, err
}

// awaitEnd returns once the server has applied the whole log.
func (r *replayer) awaitEnd(ctx context.Context) error {
	r.setFeeding(true)
	for end, checkedAt := r.log.GetProgress().Published, time.Now(); ; {
		r.pause.interrupt()
		appliedLSN, err := r.readAppliedLSN(ctx)
		if err != nil || appliedLSN >= end {
			return err
		}
		if time.Since(checkedAt) >= applierCheckInterval {
			if err := r.checkThreads(ctx); err != nil {
				return fmt.Errorf("%w: %w", engine.ErrReplayStalled, err)
			}
			checkedAt = time.Now()
		}
		if err := clock.Sleep(ctx, promotionPollInterval); err != nil {
			return err
		}
	}
}
