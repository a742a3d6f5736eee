package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/files"
)

const logComparisonTimeout = 30 * time.Second

// CompareLog implements engine.LogMatcher.
func (e *Engine) CompareLog(ctx context.Context, tails ownership.PeerTails) (ownership.LogComparison, error) {
	return e.compareTails(ctx, e.highestPosition, tails)
}

// compareTails compares the replica's log, which ends at end, with tails.
func (e *Engine) compareTails(ctx context.Context, end domain.Position, tails ownership.PeerTails) (comparison ownership.LogComparison, err error) {
	comparison.Tails = tails
	err = e.withLog(func(log pgdata.Log) (err error) {
		comparison, err = e.compareTailsInLog(ctx, log, end, tails)
		return err
	})
	return comparison, err
}

func (e *Engine) compareTailsInLog(ctx context.Context, log pgdata.Log, end domain.Position, tails ownership.PeerTails) (ownership.LogComparison, error) {
	comparison := ownership.LogComparison{Tails: tails}
	supervised, err := e.readSupervisedPosition()
	if err != nil {
		return comparison, err
	}
	var sharedLSN domain.LSN
	for index, tail := range tails {
		if tail.End.Timeline == end.Timeline {
			comparison.Matches[index] = matchTail(log, tail)
		}
		if comparison.Matches[index] != ownership.TailConflicts {
			sharedLSN = max(sharedLSN, tail.End.LSN)
		}
	}
	isUndecided := slices.Contains(comparison.Matches[:], ownership.TailUnknown) && !slices.Contains(comparison.Matches[:], ownership.TailContained)
	if isUndecided && supervised.LSN != 0 {
		// The agent keeps the WAL from its last note on, whereas a server without its settings removes that.
		if comparison.HasUnsupervisedRun = !log.HasRecord(end.Timeline, supervised.LSN); comparison.HasUnsupervisedRun {
			return comparison, nil
		}
		for index, match := range comparison.Matches {
			if match == ownership.TailUnknown && tails[index].End.LSN <= supervised.LSN {
				comparison.Matches[index], sharedLSN = ownership.TailContained, supervised.LSN
			}
		}
	}
	// Until an epoch has opened on a timeline, its restarts are those from before the adoption.
	if sharedLSN != 0 && e.Management.Get().Lineage.ConfirmedStart.Timeline == end.Timeline {
		comparison.HasUnsupervisedRun, err = log.HasRestart(ctx, sharedLSN, end)
	}
	return comparison, err
}

func matchTail(log pgdata.Log, tail domain.LogTail) ownership.TailMatch {
	switch checksum, isKnown := log.ComputeTailChecksum(tail.End.Timeline, tail.End.LSN); {
	case !isKnown:
		return ownership.TailUnknown
	case checksum != tail.Checksum:
		return ownership.TailConflicts
	default:
		return ownership.TailContained
	}
}

func (e *Engine) getSupervisedNotePath() string {
	return pgdata.GetNotePath(e.DataDirectory, "checkpoint")
}

// readSupervisedPosition returns the last checkpoint that noteSupervisedPosition has recorded, or zero. It returns only a transient error.
func (e *Engine) readSupervisedPosition() (domain.Position, error) {
	content, err := files.ReadIfPresent(e.getSupervisedNotePath())
	position, _ := pgdata.ParsePosition(content)
	return position, pgdata.SelectTransient(err)
}

// noteSupervisedPosition records in the data directory that the log is the resource's up to its last checkpoint. That replaces the
// tail of a replica which lags by more than the retained WAL. It leaves a failure to the next call.
func (e *Engine) noteSupervisedPosition() {
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	supervised, noteErr := e.readSupervisedPosition()
	if errors.Join(err, noteErr) == nil && e.isLogMatched.Load() && e.isManaged() && control.CheckpointLSN != supervised.LSN {
		_ = pgdata.WriteNote(e.getSupervisedNotePath(), fmt.Appendf(nil, "%d %s\n", control.Timeline, control.CheckpointLSN))
	}
}

// IsLogMatched reports whether an election or an upstream has confirmed the replica's log in this incarnation.
func (e *Engine) IsLogMatched() bool { return e.isLogMatched.Load() }

// matchUpstreamLog precedes the first stream or rewind of an incarnation. It sets isForked unless the replica's records are the upstream's
// as far as their timelines and lengths suggest, and no server without an agent has written after that. Package repair handles every other defect.
func (e *Engine) matchUpstreamLog(ctx context.Context, upstream engine.Upstream, description engine.Description) error {
	source, canCompare := upstream.(engine.LogSource)
	if !canCompare || e.isLogMatched.Load() || e.isForked.Load() || e.isRewound.Load() {
		return nil
	}
	end, common, isComparable, err := e.findCommonTail(description)
	if !isComparable {
		return err
	}
	callContext, cancel := context.WithTimeout(ctx, logComparisonTimeout)
	defer cancel()
	request := common
	if common.Checksum == 0 {
		request = domain.LogTail{}
	}
	reply, err := source.CompareLogs(callContext, request)
	if err != nil {
		return fmt.Errorf("compare the log with the upstream's: %w", err)
	}
	isAhead := reply.Tail.End.Timeline == end.Timeline && reply.Tail.End.LSN < end.LSN
	if isAhead {
		common = reply.Tail
	}
	var own ownership.LogComparison
	if common.End != end {
		if own, err = e.compareTails(ctx, end, ownership.PeerTails{common}); err != nil {
			return err
		}
	}
	switch hasConflict := reply.HasDiverged || own.Matches[0] == ownership.TailConflicts; {
	case own.HasUnsupervisedRun:
	case !hasConflict:
		e.isLogMatched.Store(!reply.IsUnmatched && !isAhead)
		return nil
	case upstream.IsRemote():
		return fmt.Errorf("%w: its records before %s are not those of the other site", engine.ErrNeedsOperator, common.End)
	case reply.IsUnmatched:
		return fmt.Errorf("its records before %s are not those of its upstream, whose log the other site has not confirmed", common.End)
	}
	slog.Warn("the replica has run as a primary without its agent, and needs a copy", "resource", e.Resource.Name, "log_end", end)
	e.isForked.Store(true)
	return nil
}

// findCommonTail returns the end of the replica's log, and its tail at the last position that the upstream's history has.
// The checksum is 0 if the log no longer has those records.
func (e *Engine) findCommonTail(description engine.Description) (end domain.Position, common domain.LogTail, isComparable bool, transientErr error) {
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	log, openErr := e.OpenLog()
	end, endErr := e.FindLogEnd()
	ancestors, err := pgdata.ReadHistory(e.WALDirectory, end.Timeline)
	err = errors.Join(controlErr, openErr, endErr, err, e.checkLineage())
	if err != nil || control.SystemID != description.SystemID || end.Timeline > description.Position.Timeline {
		return end, common, false, pgdata.SelectTransient(err)
	}
	common.End = end
	if history := pgdata.History(description.History); end.Timeline != description.Position.Timeline && !history.ContainsPosition(end) {
		common.End = append(ancestors, end).FindFork(append(slices.Clone(history), description.Position))
	}
	err = log.RunChecked(func(log pgdata.Log) error {
		common.Checksum, _ = log.ComputeTailChecksum(end.Timeline, common.End.LSN)
		return nil
	})
	return end, common, err == nil, err
}
