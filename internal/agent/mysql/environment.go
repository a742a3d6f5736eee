package mysql

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"siteshift.example/siteshift/internal/agent/mysql/binlog"
	"siteshift.example/siteshift/internal/agent/mysql/statement"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

// A standby executes an annotated statement with the primary's variables and plugins. The threads of an applier take the global values
// at their start, so where those differ, the applier is restarted before the statement and after it.

const (
	// environmentReadTimeout keeps a lock in the server from delaying the acknowledgements.
	environmentReadTimeout = 250 * time.Millisecond
)

// adaptEvent returns what a standby executes for event. Each of its tables is InnoDB, even while the primary's is not yet.
func (r *replayer) adaptEvent(event binlog.Event, note annotation) binlog.Event {
	query, isQuery := event.DecodeQuery()
	if !isQuery {
		return event
	}
	if note.CopySource == r.replicaName { // A crash has rolled it back.
		return event.ReplaceText(query, copyRequestStatement)
	}
	for tokens := range statement.Split(query.Text, query.Mode) {
		if edits := statement.ConvertToInnoDB(tokens); len(edits) > 0 {
			return event.ReplaceText(query, statement.ApplyEdits(query.Text, edits...))
		}
		break // The others are the body of a stored program.
	}
	return event
}

// environmentChange is what an applier needs for one annotation.
type environmentChange struct {
	// values has the variables to set, and previous their global values.
	values, previous map[string]string
	statements       []string
}

func (r *replayer) compareEnvironment(ctx context.Context, note annotation) (change environmentChange, err error) {
	pool := r.server.admin
	globals, err := readPairs(ctx, pool, buildVariablesQuery("global_variables", replayedSessionNames))
	if err != nil {
		return change, err
	}
	threadValues, threadErr := readThreadVariables(ctx, pool, "NAME LIKE 'thread/sql/replica\\_%' AND NAME <> 'thread/sql/replica_io'", replayedSessionNames)
	plugins, pluginsErr := readPlugins(ctx, pool)
	change = environmentChange{values: map[string]string{}, previous: map[string]string{}, statements: listObjectChanges(plugins, note.Plugins)}
	err = errors.Join(threadErr, pluginsErr, selectGlobals(ctx, pool, replayedGlobalNames, globals))
	for name, global := range globals {
		expected, isLogged := note.Variables[name]
		if threadValue, isRead := threadValues[name]; isLogged && (global != expected || isRead && threadValue != expected) {
			change.values[name], change.previous[name] = expected, global
		}
	}
	return change, err
}

// prepareEnvironment readies the applier for the transaction at start. It returns the values to set again after that, or nil.
func (r *replayer) prepareEnvironment(ctx context.Context, writer *eventWriter, note annotation, start domain.LSN) (previous map[string]string, err error) {
	if len(note.Variables) == 0 {
		return nil, nil
	}
	reading, cancel := context.WithTimeout(ctx, environmentReadTimeout)
	defer cancel()
	if change, err := r.compareEnvironment(reading, note); err == nil && len(change.values)+len(change.statements) == 0 {
		return nil, nil
	}
	if err := r.drainApplier(ctx, writer, start); err != nil {
		return nil, err
	}
	change, err := r.compareEnvironment(ctx, note)
	if err != nil {
		return nil, err
	}
	return change.previous, r.restartApplier(ctx, change)
}

// restoreEnvironment takes the result of prepareEnvironment, and the end of its transaction.
func (r *replayer) restoreEnvironment(ctx context.Context, writer *eventWriter, previous map[string]string, end domain.LSN) error {
	if err := r.drainApplier(ctx, writer, end); err != nil {
		return err
	}
	if _, isChanged := previous[statement.PrecisionName]; isChanged {
		// The statement has left its table open with that precision. After the timeout of a lock, each table is closed by its last user.
		if err := r.server.runStatements(ctx, "FLUSH NO_WRITE_TO_BINLOG TABLES"); err != nil && !isServerError(err) {
			return err
		}
	}
	return r.restartApplier(ctx, environmentChange{values: maps.Clone(previous)})
}

// drainApplier returns once the server has applied the log up to lsn. While the server answers, the replica acknowledges what is flushed.
func (r *replayer) drainApplier(ctx context.Context, writer *eventWriter, lsn domain.LSN) error {
	if err := writer.flushBatch(); err != nil {
		return err
	}
	for {
		flushedLSN := r.log.GetProgress().Flushed
		appliedLSN, err := r.readAppliedLSN(ctx)
		if err != nil {
			return err
		}
		r.update(func() { r.receivedLSN = max(r.receivedLSN, flushedLSN) })
		if appliedLSN >= lsn {
			return nil
		}
		if err := clock.Sleep(ctx, applierPollInterval); err != nil {
			return err
		}
	}
}

// restartApplier does nothing on a server that has been promoted meanwhile.
func (r *replayer) restartApplier(ctx context.Context, change environmentChange) error {
	// A verification may be waiting for a transaction that the server has not been given.
	for r.pause.interrupt(); !r.pause.owner.TryLock(); r.pause.interrupt() {
		if err := clock.Sleep(ctx, applierPollInterval); err != nil {
			return err
		}
	}
	defer r.pause.owner.Unlock()
	r.environmentMutex.Lock()
	defer r.environmentMutex.Unlock()
	if !r.checkFeeding() {
		return nil
	}
	// A canceled statement would go on in the server. checkThreads repeats the last one.
	ctx = r.server.lifetime
	if err := r.server.runStatements(ctx, "STOP REPLICA SQL_THREAD"); err != nil {
		return err
	}
	var err error
	if len(change.statements) > 0 {
		err = errors.Join(r.server.allowAdminWrites(ctx), r.server.runUnlogged(ctx, change.statements...), r.server.runStatements(ctx, "SET GLOBAL super_read_only = ON"))
	}
	if err = errors.Join(err, r.server.setGlobals(ctx, change.values)); isServerError(err) {
		// If the statement needs what has been refused, it fails, and the replica is copied.
		slog.Warn("cannot give the applier the variables and plugins of a statement", "server", r.server.Address, "error", err)
		err = nil
	}
	return errors.Join(err, r.server.runStatements(ctx, "START REPLICA SQL_THREAD"))
}
