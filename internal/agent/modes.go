package agent

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/supervision"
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
func (s *supervisor) pursueGoal(ctx context.Context, goal ownership.Goal) error {
	switch goal.Mode {
	case ownership.ModeFollow:
		if !s.sealedAt.IsZero() {
			processes, _ := engine.ListChildren(s.process.GetPID()) // A server that has exited has none.
			s.awaitBacklog(ctx, len(processes))
		}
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
	case ownership.ModeSetAside:
		return s.setAsideData(ctx, goal)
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
	measurement := supervision.Measurement{Position: position}
	if goal.Mode == ownership.ModeFreeze {
		if inspector, canInspect := s.engine.(engine.Inspector); canInspect {
			measurement.Data, measurement.Defect = inspector.GetDataState()
		}
		unproven, canBeUnproven := s.engine.(engine.Unproven)
		measurement.IsEmpty, measurement.IsDiskFull, measurement.IsUnproven = s.engine.IsEmpty(), s.isDiskFull(), canBeUnproven && unproven.IsUnproven()
	}
	s.updateReport(goal, func(report *supervision.Report) { report.ObserveMeasurement(s.traits.Capabilities, goal, measurement) })
	return nil
}

// attachPrimary serves the site's standbys until the primary's commits wait for them. A failure is
// retried, since the end of an incarnation must not stop a server that the agent does not own yet.
func (s *supervisor) attachPrimary(ctx context.Context, goal ownership.Goal) error {
	setBlocker := func(blocker string) {
		s.updateReport(goal, func(report *supervision.Report) { report.Blocker = blocker })
	}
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
		if err := clock.Sleep(ctx, supervision.RestartDelay); err != nil {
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
		var blocker string
		if err != nil && s.engine.IsEmpty() {
			blocker = "waiting for a copy: " + err.Error()
		} else if err != nil {
			blocker = "replication has stopped: " + err.Error()
		}
		s.updateReport(goal, func(report *supervision.Report) {
			report.ObserveStreamEnd(blocker, errors.Is(err, engine.ErrNeedsOperator))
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

// pollStandby feeds a supervision.Standby until ctx ends.
func (s *supervisor) pollStandby(ctx context.Context, goal ownership.Goal) {
	standby := supervision.Standby{Capabilities: s.traits.Capabilities, GoalID: goal.ID}
	monitor, canMonitor := s.engine.(engine.ReplayMonitor)
	var isDiskFull bool
	var diskCheckedAt time.Time
	for startedAt := time.Now(); ctx.Err() == nil; {
		progress, err := s.readStandbyProgress(ctx)
		if errors.Is(err, errNotStandby) {
			s.endIncarnation(err)
			return
		}
		if time.Since(diskCheckedAt) >= diskCheckInterval {
			isDiskFull, diskCheckedAt = s.isDiskFull(), time.Now()
		}
		now, poll := time.Since(startedAt), supervision.StandbyPoll{Progress: progress, HasFailed: err != nil, IsDiskFull: isDiskFull}
		if canMonitor && standby.NeedsDiagnosis(now, progress) {
			poll.IsReplaySuspended, poll.DiskWait = monitor.IsReplaySuspended(progress.Position.LSN), monitor.SampleDiskWait()
		}
		poll.IsUpstreamLocal = goal.Upstream != "" && !upstream{supervisor: s, goal: goal}.IsRemote()
		var rate supervision.PollRate
		s.updateReport(goal, func(report *supervision.Report) {
			poll.IsTracked = s.trackPosition
			rate = standby.Step(now, poll, report)
		})
		select {
		case <-time.After(getPollInterval(rate)):
		case <-s.trackingChanged:
		case <-ctx.Done():
		}
	}
}

func getPollInterval(rate supervision.PollRate) time.Duration {
	switch rate {
	case supervision.PollTracking:
		return trackingPollInterval
	case supervision.PollIdle:
		return clock.UntilTick(idlePollInterval)
	default:
		return startingPollInterval
	}
}

// readStandbyProgress returns errNotStandby for a server that answers as a primary although the engine has started
// it as a standby, for example after an exchange of its data directory. A former primary does so until its demotion.
func (s *supervisor) readStandbyProgress(ctx context.Context) (engine.Progress, error) {
	if s.process.GetPID() == 0 {
		return engine.Progress{}, nil
	}
	isStarted := s.getReport().StreamTarget != domain.Position{}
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
