package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/repair"
	"siteshift.example/siteshift/internal/agent/postgres/replication"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const blockedStartDelay = time.Second

// Follow implements engine.Engine.
func (e *Engine) Follow(ctx context.Context, upstream engine.Upstream) error {
	if err := e.demoteServer(); err != nil {
		return err
	}
	e.addDueChecksums(ctx, upstream)
	e.stampTablespaces(false)
	needsCopy := e.IsEmpty() && !e.isRewound.Load()
	if e.Process.GetPID() != 0 && errors.Is(e.checkTimeline(), errStrayTimeline) {
		e.KillServer()
	}
	wasReplayStalled := e.isReplayStalled
	e.isReplayStalled = false
	connection, description, err := upstream.Dial(ctx, false)
	if end := upstream.GetSealedPosition(); description.Position.Timeline <= end.Timeline && e.hasUnsavedTail(end) {
		if err == nil {
			err = connection.Close()
		}
		return errors.Join(fmt.Errorf("its log goes on after the seal at %s, and awaits a rewind", end), err)
	}
	if err != nil {
		if !needsCopy && e.failedStartCount.Load() < repair.MaxFailedStartCount {
			err = errors.Join(err, e.startWithoutUpstream())
		}
		if e.highestPosition == upstream.GetSealedPosition() {
			e.noteSavedLog()
		}
		return err
	}
	defer connection.Close()
	e.upstreamSystemID, e.source, e.isRebuildAllowed = description.SystemID, describeUpstream(upstream, description), false
	if needsCopy && e.pendingRewind != nil {
		return e.resumeRewind(ctx, upstream, description)
	}
	if needsCopy {
		return e.copyFromUpstream(ctx, upstream, "the replica is empty")
	}
	if err := e.matchUpstreamLog(ctx, upstream, description); err != nil {
		return err
	}
	if repaired, err := e.repairReplica(ctx, upstream, description); repaired || err != nil {
		return err
	}
	e.abandonUnmarkedSlots()
	e.recordStandby(description.SystemID, e.highestPosition.Timeline)
	isAwaited := description.IsOpening && !e.GetCurrentResource().HasReadReplica(e.Agent.Name)
	if isAwaited && wasReplayStalled {
		slog.Warn("restarting the standby, whose replay has stalled while the new primary waits for it", "resource", e.Resource.Name)
		e.KillServer()
	}
	if e.Process.GetPID() == 0 {
		e.freeSpaceForStart()
	}
	if err := e.startStandby(); err != nil {
		return e.copyIfUnrepeatable(ctx, upstream, err)
	}
	e.noteSavedLog()
	reportStreaming := sync.OnceFunc(func() { upstream.ReportStreaming(description.Position) })
	if !e.isReceiverOverdue {
		reportStreaming()
	}
	err = runWatched(ctx, func(ctx context.Context) error {
		return e.Slots.RunUntilStaged(ctx, func(ctx context.Context) error {
			return e.streamWAL(ctx, upstream, connection, isAwaited, reportStreaming)
		}, e.KillServer)
	}, func(ctx context.Context) error { return e.watchLimits(ctx, upstream) }, func(ctx context.Context) error { return e.watchChecksums(ctx, upstream) },
		func(ctx context.Context) error { return e.watchTablespaces(ctx, false) }, e.watchRelationFiles, e.watchDatabases)
	if errors.Is(err, serverconfig.ErrLimitRaised) || errors.Is(err, replication.ErrAbandonedRecord) || errors.Is(err, errNeedsRestart) {
		e.KillServer()
	}
	e.isReplayStalled = errors.Is(err, engine.ErrReplayStalled)
	e.handleStreamEnd(ctx, err)
	return err
}

// handleStreamEnd updates missingWALCount for a stream that has ended with err, and stops a server that cannot replace damaged WAL.
func (e *Engine) handleStreamEnd(ctx context.Context, err error) {
	replayedLSN := e.streams.ReplayLSN.Load()
	isStalled := replayedLSN == e.lastReplayedLSN
	if replayedLSN > e.lastReplayedLSN {
		e.missingWALCount = 0
	}
	e.lastReplayedLSN = replayedLSN
	isMissing := errors.Is(err, replication.ErrMissingWAL)
	if isMissing {
		e.missingWALCount++
	}
	switch {
	case isStalled && e.hasReceivedDamage(ctx):
		e.missingWALCount = repair.MaxMissingWALCount
	case isStalled && (errors.Is(err, pgdata.ErrDamaged) || e.hasDamagedTail(ctx)):
		slog.Warn("restarting the standby, so that it fetches the damaged end of its WAL again", "resource", e.Resource.Name)
		e.KillServer()
	case !isMissing:
		e.missingWALCount = 0
	}
}

// hasDamagedTail reports whether the server has received invalid bytes after its last record. Until a restart, its
// replay reads those again at once, and terminates each new WAL receiver before that can replace them.
func (e *Engine) hasDamagedTail(ctx context.Context) bool {
	const queryTimeout = 500 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var receivedLSN domain.LSN
	if ctx.Err() != nil || e.Process.GetPID() == 0 || e.Pool.QueryRow(ctx, "SELECT (pg_last_wal_receive_lsn() - '0/0')::int8").Scan(&receivedLSN) != nil {
		return false
	}
	end, err := e.FindLogEnd()
	received := domain.Position{Timeline: end.Timeline, LSN: receivedLSN}
	return err == nil && errors.Is(e.withLog(func(log pgdata.Log) error { return log.CheckFlushed(received, end) }), pgdata.ErrDamaged)
}

// startWithoutUpstream leaves a replica stopped that lacks a tablespace. Its replay would create the directory again, and so hide the loss.
func (e *Engine) startWithoutUpstream() error {
	if err := e.CheckCompleteness(); err != nil {
		return err
	}
	return e.startStandby()
}

// hasReceivedDamage reports whether the running replay cannot reach the end of the received WAL. It then ends each stream itself.
func (e *Engine) hasReceivedDamage(ctx context.Context) bool {
	if ctx.Err() != nil || e.Process.GetPID() == 0 || e.isRewound.Load() {
		return false
	}
	log, openErr := e.OpenLog()
	end, err := e.FindLogEnd()
	return openErr == nil && err == nil && (log.HasRecordsAfterGap(end) || errors.Is(e.checkReplayable(ctx, end), pgdata.ErrDamaged))
}

func describeUpstream(upstream engine.Upstream, description engine.Description) repair.Upstream {
	// An upstream of an earlier release does not report this entry.
	tablespaces := pgdata.Tablespaces{standbyFilesName: true}
	maps.Copy(tablespaces, description.Tablespaces)
	return repair.Upstream{
		SystemID: description.SystemID, Position: description.Position, History: description.History, IsRemote: upstream.IsRemote(),
		Tablespaces: tablespaces, IsOpening: description.IsOpening, MajorityLSN: description.MajorityLSN,
	}
}

// describeReplica leaves out what is damaged. It returns an error if it cannot tell, so that no intact data is replaced.
func (e *Engine) describeReplica(source repair.Upstream) (repair.Replica, error) {
	replica := repair.Replica{IsRunning: e.Process.GetPID() != 0, FailedStartCount: int(e.failedStartCount.Load()), MissingWALCount: e.missingWALCount}
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	logEnd, logErr := e.measureLog()
	target, ancestors, historyErr := pgdata.ReadNewestHistory(e.WALDirectory)
	tablespaces, tablespacesErr := e.readTablespaces()
	replica.SystemID, replica.TargetTimeline, replica.Tablespaces = control.SystemID, target, tablespaces
	switch err := errors.Join(controlErr, logErr, historyErr, tablespacesErr); {
	case errors.Is(err, engine.ErrDiskChanged) || pgdata.IsTransient(err):
		return replica, err
	case errors.Is(err, pgdata.ErrUnsupported) || errors.Is(err, fs.ErrPermission):
		return replica, fmt.Errorf("%w: %w", engine.ErrNeedsOperator, err)
	case err == nil:
		replica.LogEnd = logEnd
	}
	var gapErr error
	if replica.LogEnd != (domain.Position{}) && logEnd.Timeline != source.Position.Timeline && !e.isRewound.Load() {
		gapErr = e.withLog(func(log pgdata.Log) error {
			replica.HasGap = log.HasRecordsAfterGap(logEnd)
			return nil
		})
	}
	timelineErr := e.checkTimeline()
	if err := pgdata.SelectTransient(gapErr, timelineErr); err != nil {
		return replica, err
	}
	hasConflict := target == logEnd.Timeline && ancestors.ConflictsWith(target, append(slices.Clone(source.History), source.Position))
	replica.IsStray = replica.LogEnd != domain.Position{} && (hasConflict || errors.Is(timelineErr, errStrayTimeline))
	if !replica.IsStray || target != logEnd.Timeline {
		return replica, nil
	}
	err := e.withLog(func(log pgdata.Log) (err error) {
		replica.HasStrayCommits, err = log.HasCommits(target)
		return err
	})
	return replica, err
}

// repairReplica carries out the action that package repair chooses. It reports whether it has replaced
// data, after which the check must be repeated.
func (e *Engine) repairReplica(ctx context.Context, upstream engine.Upstream, description engine.Description) (repaired bool, err error) {
	source := describeUpstream(upstream, description)
	replica, err := e.describeReplica(source)
	if err != nil {
		return false, err
	}
	e.markUnreplayableTablespaces(&replica, description)
	if err := e.markSharedTablespaces(&replica); err != nil {
		return false, err
	}
	if !replica.IsRunning {
		// describeReplica has handled a damaged directory.
		lostNames, err := pgdata.ListLostStamps(e.DataDirectory)
		if pgdata.IsTransient(err) {
			return false, err
		}
		for _, name := range lostNames {
			// An upstream that has dropped the tablespace lacks nothing, and the replay may move a database out of the old files.
			if _, isListed := source.Tablespaces[name]; !isListed {
				source.Tablespaces[name] = true
			}
		}
	}
	logEnd := replica.LogEnd
	action := repair.ChooseAction(replica, source)
	if action >= repair.Rewind && (replica.IsStray || e.isForked.Load()) {
		e.KillServer()
		if err := e.Archive.DiscardUntrackedBacklog(logEnd.Timeline); err != nil {
			return false, err
		}
	}
	switch action {
	case repair.KeepForeignData:
		return false, instance.DescribeForeignData(e.DataDirectory, replica.SystemID, source.SystemID)
	case repair.KeepStrayTimeline:
		const format = "%w: it has been a primary of timeline %d outside an election, and may hold writes that no other replica has; save them, and empty %s"
		return false, fmt.Errorf(format, engine.ErrNeedsOperator, replica.TargetTimeline, e.DataDirectory)
	case repair.KeepTablespaces:
		const format = "%w: it needs a rewind or a copy, but its upstream lacks the files of %v; restore them there"
		return false, fmt.Errorf(format, engine.ErrNeedsOperator, source.Tablespaces.ListLost(replica.Tablespaces))
	case repair.CopyForStrayTimeline:
		return true, e.replaceDefectiveReplica(ctx, upstream, fmt.Sprintf("timeline %d belongs to no epoch", replica.TargetTimeline))
	case repair.CopyForGap:
		return true, e.copyFromUpstream(ctx, upstream, "the WAL has a gap at "+logEnd.String())
	case repair.CopyForTablespaces:
		return true, e.replaceDefectiveReplica(ctx, upstream, fmt.Sprintf("the files of %v are missing", replica.Tablespaces.ListLost(source.Tablespaces)))
	case repair.KeepDivergedLog:
		return false, fmt.Errorf("%w: its log ends at %s, which is not in the history of the other site", engine.ErrNeedsOperator, logEnd)
	case repair.WaitForUpstream:
		return false, errors.Join(e.startWithoutUpstream(), fmt.Errorf("the upstream is at %s, behind this replica at %s", source.Position, logEnd))
	case repair.Rewind:
		return true, e.rewindToUpstream(ctx, upstream, description)
	case repair.CopyForMissingWAL:
		if hasGrown, err := e.fetchMissingWAL(ctx, logEnd); hasGrown {
			e.missingWALCount = 0
			return true, nil
		} else if err != nil {
			return false, err
		}
		// If that WAL is damaged, the upstream cannot recover from a crash before its next checkpoint, and needs this replica's data.
		if !source.IsRemote {
			if err := upstream.RunCheckpoint(ctx); err != nil {
				return false, fmt.Errorf("a copy needs a checkpoint of the upstream: %w", err)
			}
		}
		return true, e.copyFromUpstream(ctx, upstream, replication.ErrMissingWAL.Error())
	case repair.CopyForDamage:
		return e.replaceDamagedReplica(ctx, upstream, logEnd == domain.Position{})
	case repair.RestartAndFollow:
		e.KillServer()
	case repair.Follow:
	}
	return false, nil
}

// copyIfUnrepeatable returns any other error than pgdata.ErrUnrepeatable as it is.
func (e *Engine) copyIfUnrepeatable(ctx context.Context, upstream engine.Upstream, err error) error {
	if errors.Is(err, pgdata.ErrUnrepeatable) {
		return e.copyFromUpstream(ctx, upstream, err.Error())
	}
	return err
}

// replaceDefectiveReplica copies a replica whose log does not show what it has acknowledged, as if its disk were lost.
func (e *Engine) replaceDefectiveReplica(ctx context.Context, upstream engine.Upstream, reason string) error {
	if err := e.awaitRebuild(ctx, upstream); err != nil {
		return err
	}
	e.forgetLog()
	return e.copyFromUpstream(ctx, upstream, reason)
}

// replaceDamagedReplica copies the replica, unless its failed starts have a cause outside the data directory.
func (e *Engine) replaceDamagedReplica(ctx context.Context, upstream engine.Upstream, isLogDamaged bool) (repaired bool, err error) {
	e.KillServer()
	if blocker := e.findStartBlocker(isLogDamaged); blocker != nil {
		e.failedStartCount.Store(0)
		return false, errors.Join(blocker, clock.Sleep(ctx, blockedStartDelay))
	}
	if err := e.awaitRebuild(ctx, upstream); err != nil {
		return false, err
	}
	e.isCopyUntested.Store(true)
	return true, e.copyFromUpstream(ctx, upstream, "the server does not start")
}
