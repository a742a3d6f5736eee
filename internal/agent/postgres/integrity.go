package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/files"
)

// errStrayTimeline reports a timeline whose number does not show that it holds the saved writes of the earlier ones.
var errStrayTimeline = errors.New("the timeline belongs to no epoch")

// Freeze implements engine.Engine. A standby keeps running, so that it can be promoted at once.
func (e *Engine) Freeze(ctx context.Context) (domain.Position, error) {
	e.dataState, e.defect = ownership.DataState{}, nil
	if err := errors.Join(e.demoteServer(), e.stopReceiver(ctx)); err != nil {
		return domain.Position{}, err
	}
	if e.IsEmpty() && e.highestPosition == (domain.Position{}) || e.isRewound.Load() {
		var err error
		e.dataState.DiscardedPosition, err = e.findDiscardedPosition()
		return domain.Position{}, err
	}
	position, err := e.measureLog()
	if err == nil {
		e.dataState, err = e.inspectData(ctx, position)
	}
	if err == nil && e.Process.GetPID() == 0 {
		if err = e.checkRestartable(position.Timeline); errors.Is(err, pgdata.ErrUnrepeatable) {
			e.dataState.DiscardedPosition = e.findLastWritePosition(position)
		}
	}
	if ctx.Err() == nil && isDefect(err) {
		slog.Warn("the replica's data counts as lost in the election", "resource", e.Resource.Name, "error", err)
		e.KillServer()
		e.defect = err
		return domain.Position{}, nil
	}
	if err != nil {
		return position, err
	}
	// A standby that recovers toward a timeline which it has not reached would fork from that one.
	target, _, err := pgdata.ReadNewestHistory(e.WALDirectory)
	if pid := e.Process.GetPID(); target > position.Timeline || pid != 0 && pid == e.outdatedPID {
		e.KillServer()
	}
	return position, err
}

// GetDataState implements engine.Inspector.
func (e *Engine) GetDataState() (state ownership.DataState, defect error) {
	return e.dataState, e.defect
}

// isDefect reports whether err, from reading the replica's files, shows that they are unusable.
func isDefect(err error) bool {
	return err != nil && !pgdata.IsTransient(err) && !errors.Is(err, engine.ErrDiskChanged) && !errors.Is(err, pgdata.ErrUnsupported)
}

// inspectData returns an error unless a promotion would continue the resource's history from end.
func (e *Engine) inspectData(ctx context.Context, end domain.Position) (ownership.DataState, error) {
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	var tailChecksum uint32
	tailErr := e.withLog(func(log pgdata.Log) error {
		tailChecksum, _ = log.ComputeTailChecksum(end.Timeline, end.LSN)
		return nil
	})
	tablespaces, err := e.readTablespaces()
	if err := errors.Join(controlErr, tailErr, err, e.checkLineage()); err != nil {
		return ownership.DataState{}, err
	}
	state := ownership.DataState{SystemID: control.SystemID, Incomplete: len(tablespaces.ListMissing()) > 0, TailChecksum: tailChecksum}
	return state, e.checkReplayable(ctx, end)
}

func (e *Engine) checkReplayable(ctx context.Context, end domain.Position) error {
	var replayedLSN domain.LSN
	if e.Process.GetPID() != 0 {
		replayedLSN = domain.LSN(e.streams.ReplayLSN.Load())
	}
	return e.withLog(func(log pgdata.Log) error { return log.CheckReplayable(ctx, replayedLSN, end) })
}

// checkLineage returns an error for the data of another database system, or of a stray timeline.
func (e *Engine) checkLineage() error {
	// The server reports a damaged control file itself.
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	if pgdata.IsTransient(err) {
		return err
	}
	if expected := e.Management.Get().Lineage.SystemID; err == nil && expected != 0 && control.SystemID != expected {
		return instance.DescribeForeignData(e.DataDirectory, control.SystemID, expected)
	}
	return e.checkTimeline()
}

// checkTimeline returns errStrayTimeline if the server has left recovery without its agent, or before the end of its log.
func (e *Engine) checkTimeline() error {
	// A promotion removes standby.signal before it writes the history and the control file, and the agent records its own before all three.
	// The server reports a damaged control file itself.
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	timeline, ancestors, err := e.histories.ReadNewestHistory(e.WALDirectory, e.Process.GetPID())
	if err := errors.Join(err, pgdata.SelectTransient(controlErr)); err != nil {
		return err
	}
	lineage := e.Management.Get().Lineage
	confirmed, promotion, known := lineage.ConfirmedStart, lineage.Promotion, lineage.GetHighestTimeline()
	switch {
	case known != 0 && timeline > known:
		return e.checkUnrecordedTimeline(timeline)
	case timeline < known && e.hasEmptiedHistory(lineage):
		return fmt.Errorf("%w: the history file of timeline %d is empty", errStrayTimeline, known)
	case timeline == confirmed.Timeline && confirmed.LSN != 0 && ancestors.GetStart() != confirmed.LSN:
		return fmt.Errorf("%w: timeline %d begins at %s, expected %s", errStrayTimeline, timeline, ancestors.GetStart(), confirmed.LSN)
	case timeline != known || !control.IsPrimary() || pgdata.IsUnrecoveredBackup(e.DataDirectory):
	default:
		isRestored, err := e.isRestoredBackup(lineage)
		if timeline > promotion.Timeline || isRestored {
			// A start without standby.signal continues the timeline, with other records than its primary has written.
			return fmt.Errorf("%w: a standby or a backup has run as a second primary of timeline %d", errStrayTimeline, timeline)
		}
		if err != nil {
			return err
		}
	}
	return checkPromotion(promotion, timeline, ancestors)
}

// hasEmptiedHistory reports whether the history file of the highest timeline in lineage is empty, although that has a recorded fork.
// A promotion would replace it with a placeholder, and so begin a history that no other replica can follow.
func (e *Engine) hasEmptiedHistory(lineage engine.Lineage) bool {
	timeline := lineage.GetHighestTimeline()
	hasFork := func(start domain.Position) bool { return start.Timeline == timeline && start.LSN != 0 }
	info, err := os.Stat(pgdata.GetHistoryPath(e.WALDirectory, timeline))
	return err == nil && info.Size() == 0 && (hasFork(lineage.ConfirmedStart) || hasFork(lineage.Promotion))
}

// isRestoredBackup reports whether the primary's data directory was replaced with a backup of the timeline of lineage.Promotion.
func (e *Engine) isRestoredBackup(lineage engine.Lineage) (bool, error) {
	start, err := pgdata.ReadRecoveredBackupStart(e.DataDirectory)
	isUnexpected := lineage.Promotion.LSN != 0 || lineage.BackupStart != nil && *lineage.BackupStart != start
	return isUnexpected && start.Timeline == lineage.Promotion.Timeline, err
}

// checkUnrecordedTimeline is checkTimeline for a timeline above those in the management file. That file may be older than the data.
func (e *Engine) checkUnrecordedTimeline(timeline domain.Timeline) error {
	return e.withLog(func(log pgdata.Log) error {
		if files.IsPresent(e.GetStandbySignalPath()) {
			// A history file arrives before confirmTimeline is called, and its WAL afterwards. Earlier releases confirm nothing.
			end, err := log.FindEnd()
			if lineage := e.Management.Get().Lineage; err != nil || lineage.ConfirmedStart.Timeline == 0 || end.Timeline <= lineage.GetHighestTimeline() {
				return err
			}
			timeline = end.Timeline
		}
		if hasNote, err := e.hasTimelineNote(timeline); hasNote || pgdata.IsTransient(err) {
			return err
		}
		if hasMarker, err := log.HasEpochMarker(timeline); hasMarker || err != nil {
			return err
		}
		return fmt.Errorf("%w: the server was promoted to timeline %d without its agent", errStrayTimeline, timeline)
	})
}

func (e *Engine) getTimelineNotePath() string { return pgdata.GetNotePath(e.DataDirectory, "timeline") }

// formatTimelineNote identifies timeline by its number and its fork.
func (e *Engine) formatTimelineNote(timeline domain.Timeline) (string, error) {
	ancestors, err := pgdata.ReadHistory(e.WALDirectory, timeline)
	return fmt.Sprintf("%d %s\n", timeline, ancestors.GetStart()), err
}

func (e *Engine) hasTimelineNote(timeline domain.Timeline) (bool, error) {
	expected, formatErr := e.formatTimelineNote(timeline)
	actual, readErr := files.ReadIfPresent(e.getTimelineNotePath())
	err := errors.Join(formatErr, readErr)
	return err == nil && actual == expected, err
}

// noteTimeline records in the data directory that the agent has begun or adopted the primary's timeline. That outlasts the WAL
// with the epoch marker. It leaves a failure to the next call.
func (e *Engine) noteTimeline() {
	timeline := e.Management.Get().Lineage.Promotion.Timeline
	if timeline == 0 || !e.isManaged() {
		return
	}
	// A note that cannot be read is written again.
	if hasNote, _ := e.hasTimelineNote(timeline); hasNote {
		return
	}
	if content, err := e.formatTimelineNote(timeline); err == nil {
		_ = pgdata.WriteNote(e.getTimelineNotePath(), []byte(content))
	}
}

// confirmTimeline notes that the upstream has supplied the standby's newest history file. After a failure, the epoch marker shows the same.
func (e *Engine) confirmTimeline() {
	timeline, ancestors, err := e.histories.ReadNewestHistory(e.WALDirectory, e.Process.GetPID())
	// A standby that is promoted by hand writes a history file of its own.
	if err == nil && files.IsPresent(e.GetStandbySignalPath()) {
		err = e.Management.Update(func(m *engine.Management) {
			m.Lineage.ConfirmedStart = domain.Position{Timeline: timeline, LSN: ancestors.GetStart()}
		})
	}
	if err != nil {
		slog.Warn("the upstream's timeline is not recorded", "resource", e.Resource.Name, "error", err)
	}
}

// recordStandby notes that the server is a standby on timeline. systemID is 0 unless an upstream has confirmed it. A
// failure must not stop the replication, on which the primary's commits may depend.
func (e *Engine) recordStandby(systemID uint64, timeline domain.Timeline) {
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	if pgdata.IsTransient(err) {
		// Without the control file, a former primary would be recorded as a standby, and would then count as a second primary.
		slog.Warn("the standby's timeline is not recorded", "resource", e.Resource.Name, "error", err)
		return
	}
	err = e.Management.Update(func(m *engine.Management) {
		m.Lineage.StandbyTimeline = timeline
		if control.IsPrimary() && m.Lineage.Promotion.Timeline < timeline {
			// checkTimeline has accepted this former primary, which keeps that state until its recovery begins.
			m.Lineage.Promotion = domain.Position{Timeline: timeline}
		}
		if systemID != 0 {
			m.Lineage.SystemID = systemID
		}
	})
	if err != nil {
		slog.Warn("the standby's timeline is not recorded", "resource", e.Resource.Name, "error", err)
	}
}

// recordPromotion notes that the agent lets the server write promotion.Timeline, if that begins at promotion.LSN or later.
func (e *Engine) recordPromotion(promotion domain.Position) error {
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	backupStart, err := pgdata.ReadRecoveredBackupStart(e.DataDirectory)
	if err := errors.Join(controlErr, err); err != nil {
		return err
	}
	return e.Management.Update(func(m *engine.Management) {
		m.Lineage = engine.Lineage{
			SystemID: control.SystemID, Promotion: promotion, ConfirmedStart: domain.Position{Timeline: promotion.Timeline},
			BackupStart: &backupStart,
		}
	})
}

// recordRunningPrimary is recordPromotion for a primary that is attached, or that an earlier release has promoted. Its timeline may be below its epoch.
func (e *Engine) recordRunningPrimary() error {
	timeline, ancestors, err := pgdata.ReadNewestHistory(e.WALDirectory)
	lineage := e.Management.Get().Lineage
	if err == nil && (lineage.Promotion.Timeline != timeline || lineage.Promotion.LSN == 0 && lineage.BackupStart == nil) {
		err = e.recordPromotion(domain.Position{Timeline: timeline})
	}
	if err != nil {
		return err
	}
	err = e.Management.Update(func(m *engine.Management) {
		if m.Lineage.Promotion.LSN == 0 {
			m.Lineage.ConfirmedStart = domain.Position{Timeline: timeline, LSN: ancestors.GetStart()}
		}
	})
	if err != nil {
		slog.Warn("the primary's fork is not recorded", "resource", e.Resource.Name, "error", err)
	}
	return nil
}
