package agent

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/lag"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/pacing"
)

// statusPositionAge is the age that the position in a status from the other site can have.
const statusPositionAge = 1500 * time.Millisecond

// The values of outbound.handoffState.
const (
	handoffNone int32 = iota
	handoffWaiting
	handoffAdmitted
)

// outbound is the state of what one replica sends to others.
type outbound struct {
	// rawMeter and linkMeter count the stream to the other site before and after compression.
	rawMeter, linkMeter pacing.Meter
	// handoffState is the state of this replica's own handoff, and admissionBlocker what it waits for.
	handoffState     atomic.Int32
	admissionBlocker atomic.Pointer[string]
	isCatchingUp     atomic.Bool
	isInBatch        atomic.Bool
	catchUp          catchUpState
	// preparationStep describes the long step that the handoff is in, if any.
	preparationStep atomic.Pointer[string]

	mutex  sync.Mutex
	lag    lag.Tracker
	copies []*copyJob
	// remoteStatus is the latest status of the other site's primary, while that site follows.
	remoteStatus ownership.Status
	// handoffSource is the peer whose status announced a handoff at handoffSeenAt.
	handoffSource string
	handoffSeenAt time.Time
}

// observeStatus reports whether a peer's handoff has begun or ended.
func (o *outbound) observeStatus(status ownership.Status) (isChanged bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if status.Record.Role == ownership.RoleFollower && status.Record.Primary == status.Agent {
		o.remoteStatus = status
	}
	previousSource := o.handoffSource
	if status.Request.AttemptID != 0 && !status.Request.DryRun {
		o.handoffSource, o.handoffSeenAt = status.Agent, time.Now()
	} else if status.Agent == o.handoffSource {
		o.handoffSource = ""
	}
	return o.handoffSource != previousSource
}

// observePhase reports whether this replica's own handoff has begun or ended. A dry run pauses no copy.
func (o *outbound) observePhase(phase string, order ownership.HandoffOrder) (isChanged bool) {
	o.isInBatch.Store(order.Rendezvous.Agent != "")
	o.isCatchingUp.Store(phase == ownership.CatchUpPhase)
	if phase == "" || order.DryRun {
		return o.handoffState.Swap(handoffNone) != handoffNone
	}
	return o.handoffState.CompareAndSwap(handoffNone, handoffWaiting)
}

// isHandoffActive reports whether any replica of the resource is handing it over. A handoff that is
// repeated until the other site has its copy must not pause that copy.
func (o *outbound) isHandoffActive() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if slices.ContainsFunc(o.copies, func(job *copyJob) bool { return job.isRemote }) {
		return false
	}
	return o.handoffState.Load() != handoffNone || o.handoffSource != "" && time.Since(o.handoffSeenAt) < statusPositionAge
}

// resetLag forgets the samples of a previous epoch.
func (o *outbound) resetLag() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lag = lag.Tracker{}
}

func (o *outbound) observePosition(position domain.Position) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lag.ObservePrimary(time.Now(), position.LSN)
}

// applyCompression returns what rawRate takes of the link, at the stream's current compression ratio.
func (o *outbound) applyCompression(rawRate domain.Bandwidth) domain.Bandwidth {
	if streamRate := o.rawMeter.GetRate(); streamRate > 0 {
		return domain.Bandwidth(min(float64(o.linkMeter.GetRate())/float64(streamRate), 1) * float64(rawRate))
	}
	return rawRate
}

// estimateLinkRate returns the rate at which the log is written, after compression.
func (o *outbound) estimateLinkRate() domain.Bandwidth {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.applyCompression(o.lag.ComputeWriteRate(time.Now()))
}

// estimateDeliveredRate returns the rate at which the other site replays a stream that lags, after compression.
func (s *supervisor) estimateDeliveredRate() (rate domain.Bandwidth, isLagging bool) {
	o := &s.outbound
	if o.rawMeter.GetRate() == 0 {
		return 0, false
	}
	status := s.getReplicationStatus()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.applyCompression(o.lag.SampleReplayRate(time.Now())), status.IsStreaming && status.Lag >= laggingAge
}

// paceWAL returns the connection on which this replica's log goes to the other site.
func (s *supervisor) paceWAL(ctx context.Context, connection net.Conn) net.Conn {
	return s.outbound.linkMeter.MeterWrites(s.agent.scheduler.pacer.PaceWAL(ctx, connection, s.outbound.getPriority))
}

func (o *outbound) getPriority() pacing.Priority {
	switch c, isAdmitted := &o.catchUp, o.handoffState.Load() == handoffAdmitted; {
	case c.isFutile.Load(), c.needsLink.Load() && c.isDeferred.Load():
	case c.needsLink.Load(), isAdmitted && c.isLagging.Load():
		return pacing.PriorityCatchUp
	case isAdmitted:
		return pacing.PriorityUrgent
	}
	return pacing.PriorityNormal
}

// wrapRemoteStream compresses and paces a stream to the other site.
func (s *supervisor) wrapRemoteStream(ctx context.Context, connection net.Conn, usesZstd bool) net.Conn {
	compress := link.CompressConnection
	if usesZstd {
		compress = link.SendZstd
	}
	return s.outbound.rawMeter.MeterWrites(compress(s.paceWAL(ctx, connection)))
}

// admitHandoff precedes the checkpoint of a handoff, whose full-page images raise the WAL rate.
func (s *supervisor) admitHandoff(ctx context.Context) {
	s.agent.scheduler.waitForHandoffAdmission(ctx, s.resource, &s.outbound.admissionBlocker)
	s.outbound.handoffState.CompareAndSwap(handoffWaiting, handoffAdmitted)
	sendSignal(s.agent.scheduler.changed)
}

// readRemoteReplay reads the other site's position from the stream if that reports it, and otherwise from its statuses.
func (s *supervisor) readRemoteReplay() (replayedLSN domain.LSN, asOf time.Time, isStreaming bool) {
	if s.traits.HasOrderedLog() {
		replayedLSN, isStreaming = s.downstreams.GetRemoteReplay()
		return replayedLSN, time.Now(), isStreaming
	}
	timeline, o := s.getReport().Position.Timeline, &s.outbound
	o.mutex.Lock()
	remote := o.remoteStatus.Position
	o.mutex.Unlock()
	if remote.Timeline == timeline {
		replayedLSN, isStreaming = remote.LSN, s.downstreams.HasRemoteStream()
	}
	return replayedLSN, time.Now().Add(-statusPositionAge), isStreaming
}

func (s *supervisor) getReplicationStatus() *api.ReplicationStatus {
	replayedLSN, asOf, isStreaming := s.readRemoteReplay()
	o := &s.outbound
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lag.ObserveReplay(replayedLSN)
	status := &api.ReplicationStatus{IsStreaming: isStreaming, WriteRate: o.lag.ComputeWriteRate(time.Now()), LinkRate: o.linkMeter.GetRate()}
	status.LagBytes, status.Lag = o.lag.ComputeLag(asOf)
	if blocker := o.admissionBlocker.Load(); blocker != nil && *blocker != "" {
		status.HandoffBlocker = "waiting for the link: " + *blocker
	} else if step := o.preparationStep.Load(); step != nil && *step != "" {
		status.HandoffBlocker = *step
	} else if o.isCatchingUp.Load() {
		status.HandoffBlocker = fmt.Sprintf("waiting for the other site to replay %s (lag %s, stream %s, writes %s)",
			humanize.Bytes(status.LagBytes), status.Lag.Round(100*time.Millisecond), o.rawMeter.GetRate().Round(), status.WriteRate.Round())
	}
	return status
}
