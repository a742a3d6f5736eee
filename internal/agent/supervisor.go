package agent

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/directclients"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

// supervisor drives one server toward the node's goal, and begins a new incarnation whenever the
// server fails.
type supervisor struct {
	agent         *agent
	resource      string
	dataDirectory string
	traits        serverTraits
	logger        *slog.Logger
	engine        engine.Engine
	process       *engine.Process
	downstreams   engine.Downstreams
	outbound      outbound
	onChange      func()
	directClients directclients.Tracker
	maintenance   engine.Maintainer
	management    *engine.ManagementFile
	// setAsideEpoch copies that of management, whose mutex is held during an fsync.
	setAsideEpoch atomic.Uint64
	// budget paces nothing while lacksMajority is set, which copies ownership.Node.LacksMajority.
	budget        *budget.Budget
	lacksMajority atomic.Bool
	// sampleMutex orders the samples of the clients, which must not overtake each other.
	sampleMutex sync.Mutex
	// resumedGoal is zero unless the node starts with the primary of the agent's previous run.
	resumedGoal ownership.Goal
	// lastResetAt, sealedAt and cancelSealWatch belong to the run loop. sealedAt is set until the sealed server is reopened or demoted.
	lastResetAt, sealedAt time.Time
	cancelSealWatch       context.CancelFunc
	// isFinalizationPending belongs to applyOutput. It is set while the write of Management.IsFinalized fails.
	isFinalizationPending bool
	// storedTakeovers belongs to it too.
	storedTakeovers ownership.Takeovers
	// goalChanged wakes the run loop, trackingChanged the position poller, and peerTailsChanged freezeReplica.
	goalChanged, trackingChanged, peerTailsChanged chan struct{}

	mutex          sync.Mutex
	goal           ownership.Goal
	cancelGoal     context.CancelFunc
	tunnelPolicy   ownership.TunnelPolicy
	trackPosition  bool
	expectsRelease bool
	peerTails      ownership.PeerTails
	report         supervision.Report
}

type serverTraits struct {
	domain.Capabilities
	engine.Traits
}

// newSupervisor completes config, with which the caller must create the engine.
func newSupervisor(a *agent, config *engine.Config, logger *slog.Logger, onChange func()) *supervisor {
	s := &supervisor{
		agent: a, resource: config.Resource.Name, dataDirectory: config.Replica.DataDirectory, logger: logger, onChange: onChange,
		goalChanged: make(chan struct{}, 1), trackingChanged: make(chan struct{}, 1), cancelGoal: func() {}, cancelSealWatch: func() {},
		peerTailsChanged: make(chan struct{}, 1),
	}
	s.report.Incarnation = ownership.Incarnation(rand.Uint64())
	logPath := filepath.Join(a.config.StateDirectory, s.resource+".log")
	s.process = engine.NewProcess(config.Replica.DataDirectory, logPath, func() { s.endIncarnation(errors.New("the server exited; see " + logPath)) })
	s.budget = a.budget.ExemptWhile(s.lacksMajority.Load)
	config.Process, config.Downstreams, config.Budget = s.process, &s.downstreams, s.budget
	s.directClients.SetAllowed(config.Resource.AllowedDirectClients)
	s.management = config.Management
	return s
}

func (s *supervisor) getReport() supervision.Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := s.report
	// A cache is emptied by an election, so none of its replicas can be behind.
	report.CaughtUp = report.CaughtUp || s.traits.IsCache()
	if report.IsStreaming && s.tunnelPolicy.IsStalled {
		report.IsStreaming, report.Blocker = false, "its replay has not advanced from "+report.Position.String()+" for over "+ownership.ReplayStallTimeout.String()
	}
	if report.IsStreaming && s.tunnelPolicy.IsUpstreamCatchingUp {
		report.IsStreaming, report.Blocker = false, "its upstream "+s.goal.Upstream+" is catching up"
	}
	return report
}

func (s *supervisor) getTunnelPolicy() ownership.TunnelPolicy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tunnelPolicy
}

func (s *supervisor) applyOutput(output ownership.Output) {
	// The file is synced without the mutex, which every reader of the report needs.
	s.storeTakeovers(output.Tunnel.Takeovers)
	tunnel, previous := output.Tunnel, s.getTunnelPolicy()
	isNewlyFinalized := tunnel.IsFinalized && (!previous.IsFinalized || tunnel.IsSourceSiteClosed && !previous.IsSourceSiteClosed)
	if isNewlyFinalized || s.isFinalizationPending {
		err := s.management.Update(func(m *engine.Management) {
			m.IsFinalized, m.IsFinalizedAlone = m.IsFinalized || tunnel.IsSourceSiteClosed, m.IsFinalizedAlone || !tunnel.IsSourceSiteClosed
		})
		s.isFinalizationPending = err != nil
		if err != nil && isNewlyFinalized {
			s.logger.Warn("the finalization is not recorded on this host yet", "error", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if output.Goal != s.goal {
		s.cancelGoal()
		sendSignal(s.goalChanged)
	}
	if output.TrackPosition && !s.trackPosition {
		sendSignal(s.trackingChanged)
	}
	if output.PeerTails != s.peerTails {
		s.peerTails = output.PeerTails
		sendSignal(s.peerTailsChanged)
	}
	if isNewlyFinalized {
		s.downstreams.CloseRemote()
	}
	s.goal, s.tunnelPolicy, s.trackPosition, s.expectsRelease = output.Goal, output.Tunnel, output.TrackPosition, output.ExpectsRelease
}

// updateReport changes the report, unless the incarnation of goal has ended.
func (s *supervisor) updateReport(goal ownership.Goal, update func(*supervision.Report)) {
	s.mutex.Lock()
	previous := s.report
	if goal.Incarnation == previous.Incarnation {
		update(&s.report)
	}
	changed := s.report != previous
	s.mutex.Unlock()
	if changed {
		s.onChange()
	}
}

// endIncarnation withdraws everything that the replica has reported. The run loop kills the server.
func (s *supervisor) endIncarnation(cause error) {
	s.logger.Warn("the server has failed", "error", cause)
	s.mutex.Lock()
	s.report = supervision.Report{ReplicaState: ownership.ReplicaState{Incarnation: ownership.Incarnation(rand.Uint64())}, Blocker: cause.Error()}
	s.cancelGoal()
	s.mutex.Unlock()
	s.onChange()
}

// run pursues one goal after another until ctx ends.
func (s *supervisor) run(ctx context.Context) {
	defer s.downstreams.Reset()
	defer func() { s.cancelSealWatch() }()
	// This may read a segment of the log, which must not delay the lease that the node renews meanwhile.
	if s.resumedGoal.Mode == ownership.ModeLead {
		s.engine.AssumeEpoch(s.resumedGoal.Epoch)
	}
	var task sync.WaitGroup
	defer task.Wait()
	task.Go(func() { s.maintenance.Run(ctx) })
	sequencer := supervision.Sequencer{Capabilities: s.traits.Capabilities, Previous: s.resumedGoal}
	for {
		select {
		case <-s.goalChanged:
		case <-ctx.Done():
			return
		}
		goalContext, cancel := context.WithCancel(ctx)
		s.mutex.Lock()
		observation := supervision.Observation{Goal: s.goal, Incarnation: s.report.Incarnation}
		s.cancelGoal = cancel
		s.mutex.Unlock()
		s.runActions(ctx, goalContext, &sequencer, observation)
		cancel()
	}
}

// runActions carries out one step of sequencer. Only the last action ends with goalContext.
func (s *supervisor) runActions(ctx, goalContext context.Context, sequencer *supervision.Sequencer, observation supervision.Observation) {
	goal := observation.Goal
	for _, action := range sequencer.Step(observation) {
		switch action {
		case supervision.OwnServer, supervision.DisownServer:
			s.process.SetOwned(action == supervision.OwnServer)
		case supervision.ProbeStandby:
			observation.Probe = supervision.NoStandby
			if s.engine.ReattachStandby(ctx) {
				observation.Probe = supervision.StandbyAttached
				s.logger.Info("attached to the running standby", "pid", s.process.GetPID())
			}
			s.runActions(ctx, goalContext, sequencer, observation)
		case supervision.AssumeEpoch:
			s.engine.AssumeEpoch(goal.Epoch)
		case supervision.ResetStreams:
			s.downstreams.Reset()
		case supervision.ResetServer:
			s.engine.Reset()
		case supervision.AwaitRestart:
			_ = clock.Sleep(ctx, time.Until(s.lastResetAt.Add(supervision.RestartDelay)))
			s.lastResetAt = time.Now()
		case supervision.ForgetSeal:
			s.sealedAt = time.Time{}
		case supervision.EndSealWatch:
			s.cancelSealWatch()
		case supervision.PursueGoal:
			s.logger.Info("server goal changed", "mode", goal.Mode, "epoch", goal.Epoch, "upstream", goal.Upstream)
			if err := s.pursueGoal(goalContext, goal); err != nil && goalContext.Err() == nil {
				s.endIncarnation(err)
			}
		}
	}
}

// getSavedPosition returns the end of the part of a primary's log that is on a majority.
func (s *supervisor) getSavedPosition() domain.Position {
	return domain.Position{Timeline: s.getReport().Position.Timeline, LSN: s.downstreams.GetMajorityLSN()}
}

// isLeading reports whether the server's epoch marker is saved, and no seal has begun since. A sealed
// primary can still have its lease while the other site writes.
func (s *supervisor) isLeading() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.goal.Mode == ownership.ModeLead && s.report.ReachedGoalID == s.goal.ID
}
