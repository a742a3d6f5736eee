package agent

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/health"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	delayCheckInterval = 200 * time.Millisecond
	// While no caller waits, a saturated or slow host is probed every idleProbeInterval.
	idleProbeInterval = 2 * time.Second
	// peerProbeTimeout leaves out a peer that is itself too slow to answer.
	peerProbeTimeout = 2 * health.ProbeDuration
	// identityLifetime is how long a peer that shares the whole machine is not asked again, and
	// identityRetryDelay how long one that has not answered.
	identityLifetime   = 10 * time.Second
	identityRetryDelay = 500 * time.Millisecond
)

var errHostRecovered = errors.New("the last probes have not found the host slow")

// hostHealth feeds a health.Model, and carries out its moves.
type hostHealth struct {
	mutex     sync.Mutex
	model     health.Model
	moveCount int

	// watchHost owns the remaining fields. identities holds the last answer of each peer to a ping.
	identities map[string]peerIdentity
	// wasDiskSlow enables the count of the servers' disk traffic, which reads a file for each of their processes.
	wasDiskSlow bool
}

type peerIdentity struct {
	sample api.HostSample
	expiry time.Time
}

// watchHost runs until ctx ends. It probes nothing while no caller waits and the host has a free core.
func (a *agent) watchHost(ctx context.Context) {
	var moves sync.WaitGroup
	defer moves.Wait()
	h := &a.hostHealth
	h.identities = map[string]peerIdentity{}
	var probedAt time.Time
	for delay := delayCheckInterval; clock.Sleep(ctx, delay) == nil; {
		delay = clock.UntilTick(delayCheckInterval)
		replicas := a.listDelayedPrimaries()
		h.mutex.Lock()
		needsProbe := h.model.NeedsProbe(clock.ReadBootTime())
		h.mutex.Unlock()
		if len(replicas) == 0 && time.Since(probedAt) >= idleProbeInterval && (needsProbe || a.hostMonitor.IsSaturated()) {
			replicas, probedAt = a.listAllReplicas(), time.Now()
			replicas = replicas[:min(1, len(replicas))]
		}
		sharedReplicas := a.findDistinctPeers(ctx, replicas)
		if len(sharedReplicas) == 0 {
			continue
		}
		observation := a.observeHosts(ctx, replicas, sharedReplicas)
		if len(observation.Peers) > 0 {
			delay = 0
		}
		wasSlow := a.getSlowness() != nil
		h.mutex.Lock()
		planned := h.model.Step(clock.ReadBootTime(), observation)
		h.mutex.Unlock()
		if slowness := a.getSlowness(); slowness != nil && !wasSlow {
			slog.Warn("the host is slow", "component", slowness.Component, "detail", slowness.Detail)
		}
		for _, move := range planned {
			moves.Go(func() { a.runHealthMove(ctx, move) })
		}
	}
}

func (a *agent) listDelayedPrimaries() []*replica {
	return slices.DeleteFunc(a.listAllReplicas(), func(r *replica) bool { return r.sampleDelay() < health.MinDelay })
}

// sampleDelay returns the longest recent wait of a primary's callers. A backlog inside the clients can be as old as their saturation.
func (r *replica) sampleDelay() time.Duration {
	if !r.isOwnerPrimary() {
		r.recentDelay = health.PeakDelay{}
		return 0
	}
	const minHeadroom = 0.1
	load := r.gate.GetLoad()
	if load.Headroom < minHeadroom {
		load.Delay = max(load.Delay, health.MinDelay)
	}
	return r.recentDelay.Observe(clock.ReadBootTime(), max(load.Delay, load.SaturationDuration))
}

// findDistinctPeers returns one of replicas for each of their local peers that a probe could tell from this host.
func (a *agent) findDistinctPeers(ctx context.Context, replicas []*replica) map[string]*replica {
	if len(replicas) == 0 {
		return nil
	}
	sharedReplicas, identities, own := map[string]*replica{}, a.hostHealth.identities, a.identifyHost()
	for _, r := range replicas {
		for _, name := range r.listLocalPeers() {
			sharedReplicas[name] = r
		}
	}
	outdated := maps.Clone(sharedReplicas)
	maps.DeleteFunc(outdated, func(name string, _ *replica) bool { return time.Now().Before(identities[name].expiry) })
	samples := a.probePeers(ctx, outdated, api.HostProbeRequest{IsPing: true})
	for name := range outdated {
		identities[name] = peerIdentity{sample: identities[name].sample, expiry: time.Now().Add(identityRetryDelay)}
		if sample, hasAnswered := samples[name]; hasAnswered {
			identities[name] = peerIdentity{sample: sample, expiry: time.Now().Add(identityLifetime)}
		}
	}
	maps.DeleteFunc(sharedReplicas, func(name string, _ *replica) bool {
		return identities[name].sample == api.HostSample{} || health.IsSameHost(own, identities[name].sample)
	})
	return sharedReplicas
}

// probePeers leaves out an agent that does not answer, as one of release cc449ca.
func (a *agent) probePeers(ctx context.Context, sharedReplicas map[string]*replica, request api.HostProbeRequest) map[string]api.HostSample {
	ctx, cancel := context.WithTimeout(ctx, peerProbeTimeout)
	defer cancel()
	samples := map[string]api.HostSample{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for name, r := range sharedReplicas {
		calls.Go(func() {
			request := request
			request.Resource = r.resource
			if sample, err := callPeer(ctx, a, name, rpc.ProbeHost, &request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				samples[name] = *sample
			}
		})
	}
	calls.Wait()
	return samples
}

// observeHosts probes this host and the agents in sharedReplicas at the same time.
func (a *agent) observeHosts(ctx context.Context, replicas []*replica, sharedReplicas map[string]*replica) (observation health.Observation) {
	h := &a.hostHealth
	var peers sync.WaitGroup
	peers.Go(func() {
		observation.Peers = a.probePeers(ctx, sharedReplicas, api.HostProbeRequest{CountsDiskTraffic: h.wasDiskSlow})
	})
	probe := a.runHostProbe(ctx, replicas[0], h.wasDiskSlow)
	peers.Wait()
	observation.Host, h.wasDiskSlow = probe.sample, probe.sample.FlushLatency >= health.MinLatency
	for _, r := range replicas {
		delay, weight := r.sampleDelay(), r.getBatchWeight()
		r.mutex.Lock()
		candidates, mayMove := r.node.ListSuccessors(), r.moveCooldown.AllowsMove(clock.ReadBootTime(), delay, weight)
		r.mutex.Unlock()
		if mayMove && len(candidates) > 0 && r.management.Get().GetState() == api.ManagementManaged && !r.membership.getResource().IgnoreSlowHosts {
			observation.Primaries = append(observation.Primaries, health.Primary{
				Resource: r.resource, Delay: delay, CoreCount: probe.end.GetUsedCoreCount(probe.start, r.supervisor.process.GetPID()),
				SessionCount: r.gate.CountSessions(), Candidates: candidates,
			})
		}
	}
	slog.Debug("probed the hosts", "observation", observation)
	return observation
}

func (a *agent) runHealthMove(ctx context.Context, move health.Move) {
	h := &a.hostHealth
	order := switchoverOrder{terminatesSessions: move.IsForced, successor: move.Successor, confirm: func() error {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if !h.model.IsConfirmed() {
			return errHostRecovered
		}
		return nil
	}}
	r, err := a.findReplica(move.Resource)
	cause := "its host is slow"
	if a.getSlowness() == nil {
		cause = "its host has next to no free core, and a peer has"
	}
	if err == nil {
		err = r.runUnattendedSwitchover(budget.WithUrgency(ctx), cause, order)
	}
	outcome := health.Moved
	if errors.Is(err, errHostRecovered) {
		outcome = health.Canceled
	} else if err != nil {
		outcome = health.Failed
	}
	if err != nil {
		slog.Warn("the primary stays on its host", "resource", move.Resource, "error", err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.model.FinishMove(clock.ReadBootTime(), move.Resource, outcome)
	if err == nil {
		h.moveCount++
	}
}

// getSlowness returns nil unless the host is slow.
func (a *agent) getSlowness() *api.SlowHost {
	h := &a.hostHealth
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if slowness := h.model.GetSlowness(clock.ReadBootTime()); slowness != (api.SlowHost{}) {
		return &slowness
	}
	return nil
}
