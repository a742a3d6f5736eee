package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	// A broken stream is retried after minReconnectDelay, doubling up to maxReconnectDelay.
	minReconnectDelay = 5 * time.Millisecond
	maxReconnectDelay = 200 * time.Millisecond

	idlePollInterval     = 400 * time.Millisecond
	startingPollInterval = 25 * time.Millisecond
	trackingPollInterval = time.Millisecond
	// A primary is killed once it has failed at least two pings and has not answered for twice
	// pingTimeout. One failure proves nothing, since the agent itself may have been paused.
	pingInterval = 500 * time.Millisecond
	pingTimeout  = 1250 * time.Millisecond
	// firstPingDelay keeps a ping's connection out of the write stall.
	firstPingDelay = 50 * time.Millisecond
)

// pursueGoal reaches goal and maintains it until ctx ends. An error ends the incarnation.
func (s *supervisor) pursueGoal(ctx context.Context, goal ownership.Goal, previousMode ownership.Mode) error {
	// Streams outlive the steps of a handoff that keep the server running, and nothing else.
	keepsStreams := goal.Mode == ownership.ModeSeal || previousMode == ownership.ModeFollow && goal.Mode != ownership.ModeFreeze ||
		previousMode == ownership.ModeAttach && goal.Mode == ownership.ModeLead
	if !keepsStreams {
		s.downstreams.Reset()
	}
	switch goal.Mode {
	case ownership.ModeFollow:
		return s.followUpstream(ctx, goal)
	case ownership.ModeAttach:
		return s.attachPrimary(ctx, goal)
	case ownership.ModeLead:
		return s.leadEpoch(ctx, goal)
	case ownership.ModeFreeze:
		return s.reportMeasurement(ctx, goal, s.engine.Freeze)
	case ownership.ModeSeal:
		return s.reportMeasurement(ctx, goal, s.engine.Seal)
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
	isEmpty := goal.Mode == ownership.ModeFreeze && s.engine.IsEmpty()
	s.updateReport(goal, func(report *serverReport) {
		report.ReachedGoalID, report.Position, report.Empty, report.blocker = goal.ID, position, isEmpty, ""
		report.CaughtUp = !isEmpty && (report.CaughtUp || goal.Mode == ownership.ModeLead || goal.Mode == ownership.ModeAttach)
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

// leadEpoch promotes the server. Local standbys attach only after the promotion, when the fork is
// known. Clients and the other site are served only once the marker is on a majority.
func (s *supervisor) leadEpoch(ctx context.Context, goal ownership.Goal) error {
	if err := s.engine.Promote(ctx, goal); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.watchPrimary(ctx, goal) })
	group.Go(func() error {
		s.downstreams.Admit(true, false)
		s.updateReport(goal, func(report *serverReport) {
			report.PromotedGoalID, report.blocker = goal.ID, "the epoch marker needs a standby of this site"
		})
		if err := s.reportMeasurement(ctx, goal, s.engine.WriteMarker); err != nil {
			return err
		}
		s.downstreams.Admit(true, true)
		s.outbound.resetLag()
		return nil
	})
	return group.Wait()
}

// watchPrimary reports the primary's position, and returns an error once the server has stopped answering.
func (s *supervisor) watchPrimary(ctx context.Context, goal ownership.Goal) error {
	nextPingAt := time.Now().Add(firstPingDelay)
	for failureCount, answeredAt := 0, time.Now(); clock.Sleep(ctx, time.Until(nextPingAt)) == nil && ctx.Err() == nil; {
		nextPingAt = time.Now().Add(clock.UntilTick(pingInterval))
		pingContext, cancel := context.WithTimeout(ctx, pingTimeout)
		if progress, err := s.engine.ReadProgress(pingContext); err == nil {
			s.updateReport(goal, func(report *serverReport) { report.Position, report.keyCount = progress.Position, progress.KeyCount })
			s.outbound.observePosition(progress.Position)
		}
		err := s.engine.Ping(pingContext)
		cancel()
		if err == nil {
			failureCount, answeredAt = 0, time.Now()
		} else if failureCount++; failureCount > 1 && time.Since(answeredAt) >= 2*pingTimeout {
			return fmt.Errorf("the primary has not answered %d pings: %w", failureCount, err)
		}
	}
	return nil
}

// followUpstream keeps the server replicating. It returns only after the stream has ended, so that
// a promise that follows it is the end of all acknowledgements.
func (s *supervisor) followUpstream(ctx context.Context, goal ownership.Goal) error {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel()
	poller.Go(func() { s.pollStandby(ctx, goal) })
	var lastBlocker string
	waitingSince := time.Now()
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		s.downstreams.Admit(true, false)
		startedAt := time.Now()
		err := s.maintenance.checkBeforeCopy(ctx, goal.Upstream)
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
	for ctx.Err() == nil {
		var progress engine.Progress
		var err error
		if s.process.GetPID() != 0 {
			queryContext, cancel := context.WithTimeout(ctx, ownership.LeaseDuration)
			progress, err = s.engine.ReadProgress(queryContext)
			cancel()
		}
		interval := startingPollInterval
		s.updateReport(goal, func(report *serverReport) {
			report.ReachedGoalID, report.keyCount = 0, progress.KeyCount
			if err != nil || !progress.IsStandby || report.needsOperator {
				return
			}
			report.ReachedGoalID, report.Position, report.MajorityLSN = goal.ID, progress.Position, progress.MajorityLSN
			hasCaughtUp := progress.IsSynchronized || s.kind != domain.KindRedis && progress.Position.Compare(report.streamTarget) >= 0
			if report.streamTarget != (domain.Position{}) && hasCaughtUp {
				report.CaughtUp, report.isStreaming, report.blocker = true, true, ""
			}
			if s.trackPosition {
				interval = trackingPollInterval
			} else if report.isStreaming || report.streamTarget == (domain.Position{}) {
				interval = clock.UntilTick(idlePollInterval)
			}
		})
		select {
		case <-time.After(interval):
		case <-s.trackingChanged:
		case <-ctx.Done():
		}
	}
}

// upstream implements engine.Upstream for one goal.
type upstream struct {
	supervisor *supervisor
	goal       ownership.Goal
}

func (u upstream) IsRemote() bool {
	peer, _ := u.supervisor.agent.inventory.FindAgent(u.goal.Upstream)
	return peer.Site != u.supervisor.agent.config.Site
}

func (u upstream) GetSealedPosition() domain.Position {
	return u.supervisor.getTunnelPolicy().SealedPosition
}

func (u upstream) Dial(ctx context.Context, isCopy bool) (net.Conn, engine.Description, error) {
	s := u.supervisor
	connection, description, err := s.agent.dialUpstream(ctx, u.goal.Upstream, replicationHello{Resource: s.resource, Epoch: s.getTunnelPolicy().DialEpoch, IsCopy: isCopy})
	s.updateReport(u.goal, func(report *serverReport) { report.Disconnected = err != nil && ctx.Err() == nil })
	return connection, description, err
}

func (u upstream) ReportStreaming(position domain.Position) {
	u.supervisor.updateReport(u.goal, func(report *serverReport) {
		report.streamTarget, report.needsOperator, report.blocker = position, false, "catching up to "+position.String()
	})
	sendSignal(u.supervisor.trackingChanged)
}

func (u upstream) ReportRebuild() {
	u.supervisor.updateReport(u.goal, func(report *serverReport) {
		report.CaughtUp, report.Position, report.blocker = false, domain.Position{}, "being copied from "+u.goal.Upstream
	})
}
