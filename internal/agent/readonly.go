package agent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/postgres/maintenance"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	lagSampleInterval = 250 * time.Millisecond
	// A standby passes its sessions to another in the last 1/lagMarginDivisor of max_read_lag.
	lagMarginDivisor = 4
	// readerDrainTimeout is the time that open transactions have before a planned restart of the standby.
	readerDrainTimeout = maintenance.SlotCopyTimeout / 2
	// silentServerTimeout is how long the transactions of readers wait for a standby that answers no query of its agent.
	silentServerTimeout = 5 * time.Second
	// restartMargin exceeds the time from the end of that drain to the end of the server's process.
	restartMargin = time.Second
	// exitDrainTimeout is that time after the last step of a node, when it delays the return of the agent's primaries.
	exitDrainTimeout = 200 * time.Millisecond
	// The follower's primary serves a request that the other standbys have refused for lastResortDelay, and then returns its session.
	lastResortDelay = 2 * time.Second
	// dumpDrainTimeout is how long the login of a dump waits for the other readers to leave a read replica.
	dumpDrainTimeout = time.Second
)

var errNotPlainStandby = errors.New("it is the primary of its site, or takes part in an election")

// readerRole is what a server is to the read-only addresses.
type readerRole int32

const (
	roleNone readerRole = iota
	// roleStandby ends before the server can take a write.
	roleStandby
	// rolePrimary begins with a detach, which stops the standbys.
	rolePrimary
)

// readOnlyServer serves the read-only addresses through a gate of its own, from a standby that a handoff would not promote.
type readOnlyServer struct {
	lagProof
	replica *replica
	// newGateConfig is called at the first connection of a proxy, which closes requested. Until then nothing runs.
	newGateConfig func() gate.Config
	requested     chan struct{}
	// isFollowing also holds for the follower's primary.
	isPlainStandby, isFollowing atomic.Bool
	// silentDuration sums the timeouts since the last answer, so that a pause of the agent counts as only one. It belongs to trackLag.
	silentDuration time.Duration
	// restartEnd is the reading of clock.ReadBootTime until which a planned restart refuses sessions.
	restartEnd atomic.Int64
	// detachEnd is the reading until which a detach may follow, whose coordinator may have failed.
	detachEnd atomic.Int64
	role      atomic.Int32

	// mutex guards gate and the changes of role.
	mutex sync.Mutex
	gate  *gate.Gate
}

// getGate returns nil for a Redis.
func (s *readOnlyServer) getGate() *gate.Gate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.gate == nil && s.newGateConfig != nil {
		config := s.newGateConfig()
		config.CheckAdmission, config.StartBarrier = s.checkAdmission, s.skipBarrierOnStandby(config.StartBarrier)
		config.AwaitFlushedLog = func(context.Context) error { return errors.New("a read-only address serves no replication connection") }
		if readerDriver, isPostgres := config.Driver.(session.ReaderDriver); isPostgres && s.replica.nodeConfig.IsReadReplica {
			readerDriver.Dumps = &session.DumpReservation{ReturnReaders: s.returnReadersForDump}
			config.Driver = readerDriver
		}
		s.gate = gate.New(config)
		s.openGateLocked()
		close(s.requested)
	}
	return s.gate
}

func (s *readOnlyServer) returnReadersForDump(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, dumpDrainTimeout)
	defer cancel()
	s.findGate().ReturnReadersForDump(ctx)
}

// findGate returns nil unless a proxy has connected.
func (s *readOnlyServer) findGate() *gate.Gate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.gate
}

// observeOutput must precede the supervisor's pursuit of output.Goal.
func (s *readOnlyServer) observeOutput(output ownership.Output) {
	s.isFollowing.Store(output.Goal.Mode == ownership.ModeFollow)
	s.isPlainStandby.Store(output.Goal.Mode == ownership.ModeFollow && !output.Tunnel.Accepts)
	switch mode := output.Goal.Mode; {
	case mode == ownership.ModeFollow || mode == ownership.ModeFreeze:
		s.setRole(roleStandby)
	case mode == ownership.ModeLead && (s.isDetaching() || s.getRole() == rolePrimary):
		s.setRole(rolePrimary)
	default:
		s.setRole(roleNone)
	}
}

// stopServing follows the last output of a node.
func (s *readOnlyServer) stopServing(ctx context.Context) {
	s.isPlainStandby.Store(false)
	s.isFollowing.Store(false)
	// The server of a Redis has no replica.
	if s.replica != nil && !s.replica.forwarding.isOpen.Load() {
		ctx, cancel := context.WithTimeout(ctx, exitDrainTimeout)
		defer cancel()
		_ = s.returnSessions(ctx)
		s.setRole(roleNone)
	}
}

func (s *readOnlyServer) getRole() readerRole { return readerRole(s.role.Load()) }

func (s *readOnlyServer) setRole(role readerRole) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if role == s.getRole() {
		return
	}
	if s.gate != nil {
		s.gate.Redirect(domain.Route{})
	}
	s.provedAt.Store(0)
	s.role.Store(int32(role))
	s.openGateLocked()
}

func (s *readOnlyServer) openGateLocked() {
	if s.gate != nil && s.getRole() != roleNone {
		s.gate.Open(gatewire.ReadOnlyEpoch)
	}
}

// setDetaching makes a primary admit readers, and a standby refuse them.
func (s *readOnlyServer) setDetaching(isDetaching bool) {
	var end time.Duration
	if isDetaching {
		end = clock.ReadBootTime() + 2*commandTimeout
	}
	s.detachEnd.Store(int64(end))
}

func (s *readOnlyServer) isDetaching() bool {
	return clock.ReadBootTime() < time.Duration(s.detachEnd.Load())
}

func (s *readOnlyServer) checkRequest() error {
	if s.getRole() == rolePrimary {
		return nil
	}
	return s.checkLag(0)
}

func (s *readOnlyServer) checkLag(margin time.Duration) error {
	provedAt, limit := time.Duration(s.provedAt.Load()), s.replica.membership.getResource().GetMaxReadLag()
	if provedAt == 0 || clock.ReadBootTime()-provedAt > limit-margin {
		return fmt.Errorf("its lag is not known to be within max_read_lag of %s", limit)
	}
	return nil
}

func (s *readOnlyServer) checkAdmission(heldFor time.Duration) error {
	switch {
	case s.getRole() == rolePrimary && (s.isDetaching() || s.replica.forwarding.isOpen.Load()):
		return nil
	case !s.isPlainStandby.Load() && (!s.isFollowing.Load() || heldFor < lastResortDelay):
		return errNotPlainStandby
	case s.isDetaching():
		return errors.New("it is being detached")
	case clock.ReadBootTime() < time.Duration(s.restartEnd.Load()) || s.answeringPID.Load() != int64(s.replica.supervisor.process.GetPID()):
		return errors.New("its server is starting or restarting")
	}
	return s.checkLag(s.replica.membership.getResource().GetMaxReadLag() / lagMarginDivisor)
}

// releaseReaders moves the sessions to another standby before a planned restart.
func (s *readOnlyServer) releaseReaders(ctx context.Context) {
	s.restartEnd.Store(math.MaxInt64)
	ctx, cancel := context.WithTimeout(ctx, readerDrainTimeout)
	defer cancel()
	_ = s.returnSessions(ctx) // Without the restart, a failover would lose the slot.
	s.restartEnd.Store(int64(clock.ReadBootTime() + restartMargin))
}

// releaseAllReaders precedes the exit of the agent. Its primaries still serve, so the wait stalls no write.
func (a *agent) releaseAllReaders(ctx context.Context) {
	var releases sync.WaitGroup
	for _, r := range a.listAllReplicas() {
		readerGate := r.readOnly.findGate()
		if readerGate == nil || r.readOnly.getRole() != roleStandby {
			continue
		}
		releases.Go(func() {
			readerGate.AwaitCaptureReadiness(ctx)
			r.readOnly.restartEnd.Store(math.MaxInt64)
			ctx, cancel := context.WithTimeout(ctx, readerDrainTimeout)
			defer cancel()
			_ = r.readOnly.returnSessions(ctx) // The exit closes the rest.
		})
	}
	releases.Wait()
}

// returnSessions needs checkAdmission to fail.
func (s *readOnlyServer) returnSessions(ctx context.Context) error {
	if readerGate := s.findGate(); readerGate != nil {
		return readerGate.ReturnAllSessions(ctx)
	}
	return nil
}

// skipBarrierOnStandby wraps the gate's StartBarrier. Whatever a standby has replayed is on a majority.
func (s *readOnlyServer) skipBarrierOnStandby(startBarrier barrierStarter) barrierStarter {
	return func(confirmsCommit bool, finish lease.BarrierCallback) {
		if s.getRole() == roleStandby {
			finish(nil)
		} else {
			startBarrier(confirmsCommit, finish)
		}
	}
}

// trackLag runs until ctx ends.
func (s *readOnlyServer) trackLag(ctx context.Context) {
	select {
	case <-s.requested:
	case <-ctx.Done():
		return
	}
	s.proveSamples(ctx)
	for ctx.Err() == nil {
		nextRoundAt := time.Now().Add(lagSampleInterval)
		s.pending = s.appendSample(ctx, s.pending)
		s.proveSamples(ctx)
		if s.checkAdmission(0) != nil {
			s.getGate().ReturnSessions()
		}
		if s.checkRequest() != nil {
			// A replay that has stopped keeps its locks, and its position in their queues, for hours.
			s.getGate().AbortBlockedReaders()
		}
		_ = clock.Sleep(ctx, time.Until(nextRoundAt))
	}
}

// appendSample adds nothing if no primary answers, and removes the samples that are too old to prove anything.
func (s *readOnlyServer) appendSample(ctx context.Context, pending []lagSample) []lagSample {
	ctx, cancel := context.WithTimeout(ctx, peers.OptionalCallTimeout)
	defer cancel()
	r, askedAt := s.replica, clock.ReadBootTime()
	for len(pending) > 0 && askedAt-pending[0].askedAt > r.membership.getResource().GetMaxReadLag() {
		pending = pending[1:]
	}
	primary := r.supervisor.getTunnelPolicy().RemotePrimary
	if record := r.getNodeStatus().Record; record.Role == ownership.RoleOwner || r.nodeConfig.IsReadReplica {
		primary = record.Primary
	}
	position, err := callPeer(ctx, r.agent, primary, rpc.ReadSavedPosition, &api.SavedPositionRequest{Resource: r.resource})
	if err != nil {
		return pending
	}
	return append(pending, lagSample{askedAt: askedAt, position: *position})
}

func (s *readOnlyServer) proveSamples(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peers.OptionalCallTimeout)
	defer cancel()
	server := s.replica.supervisor
	pid := server.process.GetPID()
	progress, err := server.engine.ReadProgress(ctx)
	if isSilent := s.observeQuery(err != nil && ctx.Err() != nil); isSilent {
		s.getGate().TerminateTransactions()
	}
	if isStreaming := server.getMaintenanceState().IsStreaming; err == nil && pid == server.process.GetPID() {
		s.observeProgress(pid, progress, isStreaming)
	}
}

// observeQuery reports whether a standby has been silent for silentServerTimeout, after which it admits no reader until it answers.
func (s *readOnlyServer) observeQuery(hasTimedOut bool) (isSilent bool) {
	s.silentDuration += peers.OptionalCallTimeout
	if !hasTimedOut || s.getRole() != roleStandby {
		s.silentDuration = 0
	}
	if s.silentDuration < silentServerTimeout {
		return false
	}
	s.answeringPID.Store(0)
	return true
}

func (a *agent) readSavedPosition(ctx context.Context, request *api.SavedPositionRequest) (*domain.Position, error) {
	r, err := a.authorizePeer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	status := r.getNodeStatus()
	if status.Record.Role == ownership.RoleFollower && r.membership.getResource().HasReadReplica(rpc.GetCaller(ctx).Name) {
		return callPeer(ctx, a, r.supervisor.getTunnelPolicy().RemotePrimary, rpc.ReadSavedPosition, request)
	}
	position := r.supervisor.getSavedPosition()
	if !status.Writable || position.LSN == 0 || !r.lease.IsValid(status.Record.Epoch) {
		return nil, lease.ErrNotPrimary
	}
	return &position, nil
}
