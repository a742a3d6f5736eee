package agent

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/durable"
)

const (
	// A broken stream is retried after minReconnectDelay, doubling up to maxReconnectDelay.
	minReconnectDelay = 5 * time.Millisecond
	maxReconnectDelay = 200 * time.Millisecond

	idlePollInterval     = 400 * time.Millisecond
	startingPollInterval = 25 * time.Millisecond
	trackingPollInterval = time.Millisecond
	diskCheckInterval    = 200 * time.Millisecond
)

var errNotStandby = errors.New("the server runs as a primary, expected a standby")

// pursueGoal reaches goal and maintains it until ctx ends. An error ends the incarnation.
func (s *supervisor) pursueGoal(ctx context.Context, goal ownership.Goal, previousMode ownership.Mode) error {
	// Streams outlive the steps of a handoff that keep the server running, and nothing else.
	keepsStreams := goal.Mode == ownership.ModeSeal || previousMode == ownership.ModeFollow && goal.Mode != ownership.ModeFreeze ||
		goal.Mode == ownership.ModeLead && (previousMode == ownership.ModeAttach || previousMode == ownership.ModeSeal && s.traits.HasOrderedLog())
	if !keepsStreams {
		s.downstreams.Reset()
	}
	if goal.Mode != ownership.ModeFollow {
		// A site that has kept the resource may need this replica for its next write.
		s.sealedAt = time.Time{}
	}
	if goal.Mode != ownership.ModeLead {
		s.cancelSealWatch()
	}
	switch goal.Mode {
	case ownership.ModeFollow:
		s.awaitOtherHolds(ctx)
		if err := ctx.Err(); err != nil {
			return err
		}
		s.sealedAt = time.Time{}
		return s.followUpstream(ctx, goal)
	case ownership.ModeAttach:
		return s.attachPrimary(ctx, goal)
	case ownership.ModeLead:
		return s.leadEpoch(ctx, goal)
	case ownership.ModeStop:
		s.engine.Reset()
		return nil
	case ownership.ModeFreeze:
		if extender, canExtend := s.maintenance.(engine.LogExtender); canExtend && goal.Upstream != "" {
			extender.ExtendLog(ctx, goal.Upstream, goal.MinPosition)
		}
		return s.freezeReplica(ctx, goal)
	case ownership.ModeSeal:
		s.sealedAt = time.Now()
		s.startSealWatch(ctx)
		err := s.reportMeasurement(ctx, goal, s.engine.Seal)
		if err == nil {
			s.cancelSealWatch()
		}
		return err
	default:
		return nil
	}
}

// reportMeasurement marks goal as reached, at the position that measure returns.
func (s *supervisor) reportMeasurement(ctx context.Context, goal ownership.Goal, measure func(context.Context) (domain.Position, error)) error {
	position, err := measure(ctx)
	if err != nil {
		return err
	}
	isFrozen := goal.Mode == ownership.ModeFreeze
	var data ownership.DataState
	var defect error
	if inspector, canInspect := s.engine.(engine.Inspector); canInspect && isFrozen {
		data, defect = inspector.GetDataState()
	}
	isEmpty, isDiskFull := isFrozen && (s.engine.IsEmpty() || defect != nil), isFrozen && s.isDiskFull()
	unproven, canBeUnproven := s.engine.(engine.Unproven)
	canVote := !isEmpty && (goal.Mode != ownership.ModeFreeze || !canBeUnproven || !unproven.IsUnproven())
	s.updateReport(goal, func(report *serverReport) {
		report.ReachedGoalID, report.Position, report.Empty, report.blocker = goal.ID, position, isEmpty, ""
		report.DataState, report.DiskFull = data, isDiskFull
		if defect != nil {
			report.blocker = "its data counts as lost: " + defect.Error()
		}
		// The log may hold what the replay has not reached, or not reported, when the upstream fails.
		hasReceivedTarget := s.traits.HasOrderedLog() && report.catchUpTarget != domain.Position{} && position.Compare(report.catchUpTarget) >= 0
		report.CaughtUp = canVote && (report.CaughtUp || hasReceivedTarget || goal.Mode == ownership.ModeLead || goal.Mode == ownership.ModeAttach)
	})
	return nil
}

// attachPrimary serves the site's standbys until the primary's commits wait for them. A failure is
// retried, since the end of an incarnation must not stop a server that the agent does not own yet.
func (s *supervisor) attachPrimary(ctx context.Context, goal ownership.Goal) error {
	setBlocker := func(blocker string) { s.updateReport(goal, func(report *serverReport) { report.blocker = blocker }) }
	for {
		err := s.engine.AttachPrimary(ctx)
		if err == nil {
			s.downstreams.Admit(true, false)
			setBlocker("the quorum waits until the standbys of this site have caught up")
			err = s.engine.EnableQuorum(ctx)
		}
		if err == nil {
			err = s.reportMeasurement(ctx, goal, s.engine.WriteMarker)
		}
		if err == nil {
			return nil
		}
		setBlocker(err.Error())
		if err := clock.Sleep(ctx, restartDelay); err != nil {
			return err
		}
	}
}

// followUpstream keeps the server replicating. It returns only after the stream has ended, so that
// a promise that follows it is the end of all acknowledgements.
func (s *supervisor) followUpstream(ctx context.Context, goal ownership.Goal) error {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel()
	poller.Go(func() { s.pollStandby(ctx, goal) })
	poller.Go(func() { s.maintenance.ThrottleRecovery(ctx, goal) })
	var lastBlocker string
	waitingSince := time.Now()
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		s.downstreams.Admit(true, false)
		startedAt := time.Now()
		err := s.maintenance.CheckBeforeCopy(ctx, goal.Upstream)
		if err == nil {
			err = s.engine.Follow(ctx, upstream{supervisor: s, goal: goal})
		}
		blockerPrefix := "replication has stopped: "
		if err != nil && s.engine.IsEmpty() {
			blockerPrefix = "waiting for a copy: "
		}
		s.updateReport(goal, func(report *serverReport) {
			report.streamTarget, report.isStreaming, report.needsOperator = domain.Position{}, false, errors.Is(err, engine.ErrNeedsOperator)
			if err != nil {
				report.blocker = blockerPrefix + err.Error()
				report.Rebuild.RecordFailure()
			}
		})
		if ctx.Err() != nil || errors.Is(err, engine.ErrDiskChanged) {
			return err
		}
		if err != nil && err.Error() != lastBlocker {
			lastBlocker = err.Error()
			s.logger.Info("replication has stopped", "upstream", goal.Upstream, "error", err)
		}
		if time.Since(startedAt) > maxReconnectDelay {
			delay = minReconnectDelay
		}
		if err == nil || time.Since(startedAt) > maxCopyRetryDelay || !s.engine.IsEmpty() {
			waitingSince = time.Now()
		} else {
			delay = extendCopyRetryDelay(delay, time.Since(waitingSince))
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// pollStandby reports the replay position. The goal counts as reached while the standby answers.
func (s *supervisor) pollStandby(ctx context.Context, goal ownership.Goal) {
	var isDiskFull, wasDiskHung bool
	var diskCheckedAt, advancedAt time.Time
	var previous domain.Position
	var diskWait diskWaitTimer
	for ctx.Err() == nil {
		progress, err := s.readStandbyProgress(ctx)
		if errors.Is(err, errNotStandby) {
			s.endIncarnation(err)
			return
		}
		if time.Since(diskCheckedAt) >= diskCheckInterval {
			isDiskFull, diskCheckedAt = s.isDiskFull(), time.Now()
		}
		if progress.Position != previous {
			previous, advancedAt = progress.Position, time.Now()
		}
		// The agent itself suspends a recovery for moments, to pace it.
		monitor, canMonitor := s.engine.(engine.ReplayMonitor)
		isSuspended := canMonitor && progress.IsStandby && time.Since(advancedAt) >= liveness.FrozenTimeout && monitor.IsReplaySuspended(progress.Position.LSN)
		isDiskHung := canMonitor && progress.IsStandby && time.Since(advancedAt) >= liveness.FrozenTimeout && diskWait.observeActivity(monitor.SampleDiskWait())
		interval := startingPollInterval
		s.updateReport(goal, func(report *serverReport) {
			report.ReachedGoalID, report.keyCount = 0, progress.KeyCount
			report.DiskFull, report.SavedRank = progress.IsStandby && isDiskFull, progress.SavedRank
			// Such a standby still answers, but another must take the stream from the other site.
			if isDiskHung || wasDiskHung {
				report.Disconnected = isDiskHung
			}
			if err != nil || !progress.IsStandby || report.needsOperator {
				return
			}
			report.ReachedGoalID, report.Position, report.MajorityLSN = goal.ID, progress.Position, progress.MajorityLSN
			hasCaughtUp := progress.IsSynchronized || s.traits.HasOrderedLog() && progress.Position.Compare(report.streamTarget) >= 0
			if report.streamTarget != (domain.Position{}) && hasCaughtUp {
				if !report.isStreaming && report.Restart == ownership.RestartRunning {
					report.Restart = ""
				}
				report.CaughtUp, report.isStreaming, report.blocker, report.Rebuild = true, true, "", ownership.Rebuild{}
				report.CaughtUpLocally = !s.traits.IsCache() && !upstream{supervisor: s, goal: goal}.IsRemote()
			}
			// Such a standby votes, but a handoff should go to one that can prepare the sessions.
			if progress.RefusesConnections {
				report.ReachedGoalID, report.blocker = 0, progress.RefusalReason
			}
			if s.trackPosition && !progress.RefusesConnections {
				interval = trackingPollInterval
			} else if report.isStreaming || report.streamTarget == (domain.Position{}) {
				interval = clock.UntilTick(idlePollInterval)
			}
			if isSuspended {
				report.isStreaming, report.blocker = false, "its startup process is suspended"
			}
			if isDiskHung {
				report.ReachedGoalID, report.isStreaming, report.blocker = 0, false, "its replication waits for a disk that does not answer"
			}
		})
		wasDiskHung = isDiskHung
		select {
		case <-time.After(interval):
		case <-s.trackingChanged:
		case <-ctx.Done():
		}
	}
}

// diskWaitTimer times a process that waits for the disk and does no work.
type diskWaitTimer struct {
	activity  liveness.Activity
	startedAt time.Time
}

// observeActivity reports whether the wait has lasted for liveness.FlushTimeout.
func (t *diskWaitTimer) observeActivity(activity liveness.Activity) (isHung bool) {
	if activity != t.activity {
		t.activity, t.startedAt = activity, time.Now()
	}
	return activity.IsWaitingForDisk && time.Since(t.startedAt) >= liveness.FlushTimeout
}

// readStandbyProgress returns errNotStandby for a server that answers as a primary although the engine has started
// it as a standby, for example after an exchange of its data directory. A former primary does so until its demotion.
func (s *supervisor) readStandbyProgress(ctx context.Context) (engine.Progress, error) {
	if s.process.GetPID() == 0 {
		return engine.Progress{}, nil
	}
	isStarted := s.getReport().streamTarget != domain.Position{}
	ctx, cancel := context.WithTimeout(ctx, ownership.LeaseDuration)
	defer cancel()
	progress, err := s.engine.ReadProgress(ctx)
	if err == nil && isStarted && !progress.IsStandby {
		return progress, errNotStandby
	}
	return progress, err
}

func (s *supervisor) isDiskFull() bool {
	lacksSpace := func(directory string) bool {
		err := durable.CheckFreeSpace(directory)
		return err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc(s.traits.StorageDirectories, lacksSpace)
}
