package mysql

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/mysql/gtid"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// firstLSN keeps the position of a new log from being the zero value.
const firstLSN = 1

// errDiverged reports data that only a copy can repair, and that has no write of its own.
var errDiverged = errors.New("the data does not match the transaction log")

// checkExecuted returns an error unless the log with state accounts for each transaction in executed.
func checkExecuted(executed gtid.Set, state txlog.State) error {
	excess := executed.Subtract(state.GTIDs).Subtract(getPurgedGTIDs(state.Properties))
	for source := range maps.Keys(excess) {
		if !hasElectedSource(state, source) {
			return fmt.Errorf("%w: it has the errant transactions %s, which no elected primary has written; save what you need of them, and empty the data directory",
				engine.ErrNeedsOperator, excess)
		}
	}
	if len(excess) > 0 {
		return fmt.Errorf("%w: the log lacks %s", errDiverged, excess)
	}
	return nil
}

func isDefect(err error) bool {
	return errors.Is(err, errDiverged) || errors.Is(err, engine.ErrNeedsOperator) || errors.Is(err, txlog.ErrDamaged)
}

// Freeze implements engine.Engine.
func (e *Engine) Freeze(ctx context.Context) (domain.Position, error) {
	e.demoteServer(ctx)
	var state txlog.State
	var err, defect error
	if !e.IsEmpty() {
		state, err = e.measureLog(ctx)
	}
	var data ownership.DataState
	if errors.Is(err, errApplierFails) {
		data.DiscardedPosition, data.HasIntactLog = state.GetEnd(), true
	}
	if isDefect(err) {
		state, defect, err = txlog.State{}, err, nil
	}
	data.SystemID = state.SystemID
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.dataState, e.defect = data, defect
	if state.LSN != 0 {
		e.dataState.TailChecksum = toTailChecksum(state.Checksum)
	}
	return state.GetEnd(), err
}

// toTailChecksum avoids 0, which stands for an unknown checksum.
func toTailChecksum(checksum uint32) uint32 { return max(checksum, 1) }

// measureLog gives data without a log a new one, with a new system identifier.
func (e *Engine) measureLog(ctx context.Context) (state txlog.State, err error) {
	running, err := e.ensureServer(ctx)
	if err != nil {
		return state, err
	}
	if e.log.Load() == nil {
		if err := e.adoptStoppedData(ctx, running); err != nil {
			return state, err
		}
	}
	executed, err := running.readExecuted(ctx)
	if err != nil {
		return state, err
	}
	replay, err := e.ensureReplayer(ctx)
	if err != nil {
		return state, err
	}
	state = replay.log.GetState()
	_, err = replay.log.AwaitFlushed(ctx, state.LSN)
	if err = errors.Join(err, replay.getDamage(), checkExecuted(executed, state)); err != nil {
		return state, err
	}
	return state, replay.getApplierDefect()
}

// adoptStoppedData first gives the data a GTID of its own. After RESET BINARY LOGS AND GTIDS, a server then lacks the start of every
// segment, and is copied. It would otherwise be given the whole log again.
func (e *Engine) adoptStoppedData(ctx context.Context, running *server) error {
	if err := errors.Join(running.checkTables(ctx), e.checkPersistedSettings()); err != nil {
		return err
	}
	if err := running.runStatements(context.WithoutCancel(ctx), "SET GLOBAL gtid_purged = '+"+newUUID()+":1'"); err != nil {
		return err
	}
	return e.createLog(ctx, running)
}

func (e *Engine) createLog(ctx context.Context, running *server) error {
	executed, err := running.readExecuted(ctx)
	if err != nil {
		return err
	}
	found, err := running.readAssignments(ctx)
	if err != nil {
		return err
	}
	properties := txlog.Properties{assignmentKey: found.unloggedAt}
	if sessions, err := running.listUnloggedSessions(ctx); err != nil {
		return err
	} else if len(sessions) > 0 {
		properties[comparisonPrefix] = newComparisonID()
	}
	base := txlog.State{SystemID: rand.Uint64() | 1, LSN: firstLSN, GTIDs: executed, Properties: properties}
	return errors.Join(txlog.Create(e.getPath(logDirectoryName), base), e.openLog())
}

// GetDataState implements engine.Inspector.
func (e *Engine) GetDataState() (ownership.DataState, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.dataState, e.defect
}

// CompareLog implements engine.LogMatcher.
func (e *Engine) CompareLog(_ context.Context, tails ownership.PeerTails) (ownership.LogComparison, error) {
	comparison, log := ownership.LogComparison{Tails: tails}, e.log.Load()
	if log == nil {
		return comparison, errNotRunning
	}
	end := log.GetState().GetEnd()
	for index, tail := range tails {
		if tail == (domain.LogTail{}) || tail.End.Timeline != end.Timeline {
			continue
		}
		switch checksum, err := log.ReadChecksum(tail.End.LSN); {
		case errors.Is(err, txlog.ErrPurged):
			comparison.Matches[index] = ownership.TailUnknown
		case err != nil:
			return comparison, err
		case toTailChecksum(checksum) == tail.Checksum:
			comparison.Matches[index] = ownership.TailContained
		default:
			comparison.Matches[index] = ownership.TailConflicts
		}
	}
	return comparison, nil
}
