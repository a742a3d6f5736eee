package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

// The gate of a resource that siteshift does not manage forwards sessions to the primary of its current manager, so
// that clients can change their address before an adoption and after a detach. It then guarantees no more than a
// direct connection does. It uses the last managed epoch, or 0, so every managed route supersedes its own.

const (
	// roleCheckInterval applies to an open gate. Each gate also checks at a request of a proxy, up to once in minRoleCheckInterval.
	roleCheckInterval    = time.Second
	minRoleCheckInterval = memberSampleLifetime
	// forwardingIdleTimeout closes a gate without sessions or requests, so that an unused one sends its server no query.
	forwardingIdleTimeout = 30 * time.Second
)

// forwardingMode says who decides whether a gate forwards.
type forwardingMode int

const (
	// forwardingOff leaves the gate to the node.
	forwardingOff forwardingMode = iota
	// forwardingByRole opens the gate while the server is the primary.
	forwardingByRole
	// forwardingUntilManaged keeps the gate open while an adoption attaches to the server.
	forwardingUntilManaged
)

// forwardingState is the state of a gate that no node controls.
type forwardingState struct {
	// isOpen is set while replies skip the barrier, and isConfirmed while the server is also known to be the primary.
	isOpen, isConfirmed atomic.Bool
	// record is the last one that the site store has sent.
	record    atomic.Pointer[ownership.Record]
	requested chan struct{}

	mutex sync.Mutex
	mode  forwardingMode
	// modeCount changes with mode, and outdates a check that is running.
	modeCount   int
	epoch       domain.Epoch
	requestedAt time.Duration
}

// roleEvidence is what decides whether a gate forwards to a server with another manager.
type roleEvidence struct {
	// own has neither role if the server did not answer.
	own api.MemberState
	// wasKeptByDetach is set on the replica that a detach has left as the primary, and isFirst on its site's first one in the inventory.
	isOpen, wasKeptByDetach, isFirst bool
}

// permitsForwarding selects the later of two primaries of which one was promoted from the other, as in a switchover by Sentinel.
// Of two others, it keeps the one that has sessions: a former primary may run as one for some seconds after it has returned.
func (e roleEvidence) permitsForwarding(listPeerPrimaries func() []api.MemberState) bool {
	isCandidate := e.isOpen || e.wasKeptByDetach || e.own.IsPrimary && (e.own.HasReplicationHistory || e.isFirst)
	return isCandidate && !e.own.IsStandby && !slices.ContainsFunc(listPeerPrimaries(), func(peer api.MemberState) bool {
		return peer.Succeeds(e.own) || !peer.IsUnused && !e.own.Succeeds(peer) && (!e.isOpen || !e.own.IsPrimary)
	})
}

type barrierStarter = func(confirmsCommit bool, finish lease.BarrierCallback)

// skipBarrierWhileForwarding wraps the gate's StartBarrier. An unmanaged primary has no majority and no lease.
func (r *replica) skipBarrierWhileForwarding(startBarrier barrierStarter) barrierStarter {
	return func(confirmsCommit bool, finish lease.BarrierCallback) {
		if r.forwarding.isOpen.Load() {
			finish(nil)
		} else {
			startBarrier(confirmsCommit, finish)
		}
	}
}

// observeProxyRequest implements gate.Config.ObserveRequest.
func (r *replica) observeProxyRequest() (isForwarding bool) {
	f := &r.forwarding
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.requestedAt = clock.ReadBootTime(); f.mode == forwardingByRole {
		sendSignal(f.requested)
	}
	return f.isConfirmed.Load()
}

// getForwardingEpoch returns the last epoch in which the resource was managed, or 0.
func (r *replica) getForwardingEpoch() domain.Epoch {
	management, epoch := r.management.Get(), r.readDetachedEpoch()
	if management.GetState().IsAdopted() {
		return management.PreviousForwardedEpoch
	}
	if record := r.forwarding.record.Load(); management.ForwardedEpoch == 0 && record != nil && record.Detached {
		return max(epoch, record.Epoch)
	}
	return epoch
}

// updateForwarding applies the stored state to the gate of a replica whose node does not run.
func (r *replica) updateForwarding() {
	defer r.readOnly.setDetaching(false)
	f, management := &r.forwarding, r.management.Get()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	mode := forwardingOff
	if !management.IsAdopted && !r.nodeConfig.IsReadReplica {
		mode = forwardingByRole
	} else if management.GetState().IsAdopted() && management.Adoption.Primary == r.agent.config.Name {
		mode = forwardingUntilManaged
	}
	if mode == forwardingByRole && f.mode == mode {
		return
	}
	f.mode, f.modeCount, f.requestedAt = mode, f.modeCount+1, clock.ReadBootTime()
	// A detach has left its sessions in the gate.
	isInherited := mode == forwardingByRole && f.isOpen.Load()
	r.setForwardingLocked(mode == forwardingUntilManaged || isInherited, mode == forwardingUntilManaged)
	if isInherited {
		sendSignal(f.requested)
	}
}

func (r *replica) setForwardingLocked(isOpen, isConfirmed bool) {
	f := &r.forwarding
	f.isConfirmed.Store(isOpen && isConfirmed)
	if !isOpen {
		r.gate.Redirect(domain.Route{})
		r.readOnly.setRole(roleNone)
		f.isOpen.Store(false)
		return
	}
	f.epoch = r.getForwardingEpoch()
	f.isOpen.Store(true)
	r.readOnly.setRole(rolePrimary)
	for held, heldEpoch := range r.listGates(f.epoch) {
		held.Open(heldEpoch)
	}
}

// followForeignPrimary checks the server's role for as long as a proxy has use for the gate, until ctx ends.
func (r *replica) followForeignPrimary(ctx context.Context) {
	for {
		var due <-chan time.Time
		if r.forwarding.isOpen.Load() {
			due = time.After(clock.UntilTick(roleCheckInterval))
		}
		select {
		case <-ctx.Done():
			return
		case <-due:
		case <-r.forwarding.requested:
		}
		r.checkForeignRole(ctx)
		_ = clock.Sleep(ctx, minRoleCheckInterval)
	}
}

func (r *replica) checkForeignRole(ctx context.Context) {
	f, member := &r.forwarding, patroniMember{r}
	f.mutex.Lock()
	mode, modeCount, wasOpen := f.mode, f.modeCount, f.isOpen.Load()
	f.mutex.Unlock()
	if mode != forwardingByRole {
		return
	}
	evidence := roleEvidence{isOpen: wasOpen, wasKeptByDetach: r.management.Get().ForwardedEpoch != 0, isFirst: r.nodeConfig.FirstAgent == r.agent.config.Name}
	isOpen := r.isAtUnmanagedOwner()
	if isOpen {
		evidence.own = member.readOwnState()
		isOpen = evidence.permitsForwarding(r.listLocalPrimaries)
	}
	// The engine learns from an inspection where the server listens. A running command makes its own.
	if isOpen && !wasOpen && r.adoption.mutex.TryLock() {
		r.inspectServer(ctx, nil)
		r.adoption.mutex.Unlock()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isOpen = isOpen && (clock.ReadBootTime()-f.requestedAt < forwardingIdleTimeout || r.countForwardedSessionsLocked() > 0)
	switch {
	case f.modeCount != modeCount:
	case isOpen == wasOpen:
		f.isConfirmed.Store(isOpen && evidence.own.IsPrimary)
	default:
		r.logger.Info("forwarding to the unmanaged server changed", "is_open", isOpen)
		r.setForwardingLocked(isOpen, evidence.own.IsPrimary)
	}
}

// listLocalPrimaries omits the replicas whose agents do not answer.
func (r *replica) listLocalPrimaries() []api.MemberState {
	ctx, cancel := context.WithTimeout(context.Background(), peers.OptionalCallTimeout)
	defer cancel()
	local, _ := listPeers(r.agent.inventory.Get(), r.membership.getResource(), r.agent.config)
	return slices.Collect(patroniMember{r}.askForPrimaries(ctx, local))
}

// isAtUnmanagedOwner reports whether the resource is unmanaged, and this site had it last. A server at the other site, or on a
// replaced host of a managed resource, may be an outdated copy.
func (r *replica) isAtUnmanagedOwner() bool {
	if keeper, isDetached := r.agent.inventory.Get().FindAgent(r.management.Get().DetachedPrimary); isDetached {
		return keeper.Site == r.agent.config.Site
	}
	record := r.forwarding.record.Load()
	if record != nil && record.Initialized && !record.Unverified {
		return record.Detached && record.Role == ownership.RoleOwner
	}
	return r.nodeConfig.IsSourceSite
}

func (r *replica) countForwardedSessionsLocked() (count int) {
	for forwarding := range r.listGates(r.forwarding.epoch) {
		count += forwarding.CountSessions()
	}
	return count
}

// endAttachedForwarding hands the gate of an adoption, with its sessions, to the node once output has a record. It
// reports whether the gate is the node's. The barrier begins only when the node opens the gate, and so has a lease.
func (r *replica) endAttachedForwarding(output ownership.Output) (isGateManaged bool) {
	f := &r.forwarding
	if !f.isOpen.Load() {
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.mode != forwardingUntilManaged:
	case output.Gate.Mode != ownership.GateRedirect:
		f.isConfirmed.Store(false)
		r.gate.InheritSessions(output.Gate.Route.Epoch)
		if output.Gate.Mode == ownership.GateOpen {
			f.mode = forwardingOff
			f.isOpen.Store(false)
			if readerGate := r.readOnly.findGate(); readerGate != nil {
				readerGate.ReturnSessions()
			}
		}
	case output.Adoption.Primary != "":
		return false
	default:
		f.mode = forwardingOff
		r.setForwardingLocked(false, false)
	}
	return true
}

// beginDetachedForwarding lets the replies of a primary skip the barrier before its node stops.
func (r *replica) beginDetachedForwarding() { r.forwarding.isOpen.Store(true) }

// drainForwardedSessions lets the sessions of an unmanaged primary survive a restart of the agent.
func (r *replica) drainForwardedSessions(ctx context.Context) {
	f := &r.forwarding
	f.mutex.Lock()
	epoch := f.epoch
	f.mode, f.modeCount = forwardingOff, f.modeCount+1
	f.mutex.Unlock()
	if f.isOpen.Load() {
		r.drainGates(ctx, epoch)
	}
}
