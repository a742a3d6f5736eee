package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	clientSampleInterval = 500 * time.Millisecond
	clientSampleTimeout  = 2 * time.Second
	maxNamedClientCount  = 5
	maxAccessQueryDelay  = 10 * time.Second
	// maxUnleasedSampleCount is the number of samples in a row without a lease after which a primary with its own listeners
	// closes direct access. It may have been deposed, and cannot tell. A shorter outage of its peers disconnects no client.
	maxUnleasedSampleCount = 20
)

// sampleClients lists the server's connections, and terminates the unexpected ones while access is closed.
func (s *supervisor) sampleClients(ctx context.Context) error {
	t := &s.directClients
	s.sampleMutex.Lock()
	defer s.sampleMutex.Unlock()
	now := time.Now()
	connections, err := s.engine.ListConnections(ctx)
	if err != nil {
		return err
	}
	unexpected := t.ObserveConnections(now, connections)
	if _, isClosed := t.ListClients(now); isClosed {
		for _, connection := range unexpected {
			s.logger.Info("terminating a connection that bypasses the proxies", "address", connection.Address, "user", connection.User)
			err = errors.Join(err, s.engine.TerminateConnection(ctx, connection))
		}
	}
	return err
}

// checkDirectClients returns an error if a handoff would cut off a client that bypasses the proxies.
func (s *supervisor) checkDirectClients(ctx context.Context) error {
	if err := s.sampleClients(ctx); err != nil {
		return err
	}
	clients, _ := s.directClients.ListClients(time.Now())
	var names []string
	for _, client := range clients {
		if client.IsBlocking && len(names) < maxNamedClientCount {
			names = append(names, fmt.Sprintf("user %q, application %q, at %s", client.User, client.Application, client.Address))
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("clients bypass the proxies (%s); move them, or list them under allowed_direct_clients; see `siteshift onboard %s --dry-run`",
			strings.Join(names, "; "), s.resource)
	}
	return nil
}

// monitorClients keeps the server's settings and its direct access as they should be, until ctx ends.
func (r *replica) monitorClients(ctx context.Context) {
	var task sync.WaitGroup
	defer task.Wait()
	task.Go(func() { r.learnDirectAccess(ctx) })
	var lastFailure string
	for r.binding.refreshListeners(); clock.Sleep(ctx, clock.UntilTick(clientSampleInterval)) == nil; r.binding.refreshListeners() {
		status, isAdopting := r.getNodeStatus(), r.management.Get().Adoption.Primary != ""
		r.observeLease(status, isAdopting)
		if !status.Ready && !isAdopting {
			continue
		}
		if err := r.enforceAccess(ctx); err != nil && err.Error() != lastFailure && ctx.Err() == nil {
			lastFailure = err.Error()
			r.logger.Info("cannot check the server's settings and clients", "error", err)
		}
	}
}

func (r *replica) observeLease(status ownership.Status, isAdopting bool) {
	if record := status.Record; status.Leased || isAdopting || r.binding.isPrivate() ||
		record.Detached || record.Role != ownership.RoleOwner || record.Primary != r.agent.config.Name {
		r.unleasedSampleCount.Store(0)
	} else if r.unleasedSampleCount.Add(1) == maxUnleasedSampleCount {
		r.logger.Warn("direct access is closed until the primary has a lease again")
	}
}

// learnDirectAccess takes over what the other replicas have stored, since a replaced host has missed the onboarding.
// It returns once this replica has a value, or each of the others has answered without one.
func (r *replica) learnDirectAccess(ctx context.Context) {
	hasAnswered := map[string]bool{r.agent.config.Name: true}
	for delay := clientSampleInterval; r.management.Get().DirectAccess == ""; delay = min(2*delay, maxAccessQueryDelay) {
		remaining := slices.DeleteFunc(slices.Clone(r.membership.getResource().ListServers()), func(peer inventory.Replica) bool { return hasAnswered[peer.Agent] })
		for _, peer := range remaining {
			hasAnswered[peer.Agent] = r.copyDirectAccess(ctx, peer.Agent) == nil
		}
		if len(remaining) == 0 || clock.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (r *replica) copyDirectAccess(ctx context.Context, peer string) error {
	ctx, cancel := context.WithTimeout(ctx, clientSampleInterval)
	defer cancel()
	answer, err := callPeer(ctx, r.agent, peer, rpc.ReadDirectAccess, &api.OnboardRequest{Resource: r.resource})
	if err != nil {
		return err
	}
	return r.management.Update(func(m *engine.Management) { m.DirectAccess = cmp.Or(m.DirectAccess, answer.Access) })
}

func (a *agent) readDirectAccess(ctx context.Context, request *api.OnboardRequest) (*api.OnboardResult, error) {
	r, err := a.findReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	if !r.membership.getResource().IsServerAgent(rpc.GetCaller(ctx).Subject) {
		return nil, rpc.DenyCaller(ctx, "access resource %q", request.Resource)
	}
	result := &api.OnboardResult{Resource: r.resource}
	if management := r.management.Get(); management.GetState().IsAdopted() {
		result.Access = management.DirectAccess
	}
	return result, nil
}

// enforceAccess closes direct access by itself once the target site owns the resource: the handoff has
// shown that the primary had no direct client, and the other servers are no longer writable.
func (r *replica) enforceAccess(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, clientSampleTimeout)
	defer cancel()
	s, record := r.supervisor, r.getNodeStatus().Record
	hasMoved := record.Decision.Accepted || r.nodeConfig.IsSourceSite && record.Role == ownership.RoleFollower
	// The reload makes every server process read the configuration, so it waits for the held transactions.
	if hasMoved && r.management.Get().DirectAccess == "" && !r.gate.HasBacklog() {
		if err := r.management.Update(func(m *engine.Management) { m.DirectAccess = cmp.Or(m.DirectAccess, api.DirectAccessClosed) }); err != nil {
			return err
		}
	}
	if s.process.GetPID() == 0 {
		return nil
	}
	s.sampleMutex.Lock()
	isClosed := r.isDirectAccessClosed()
	s.directClients.SetClosed(isClosed)
	err := s.engine.EnforceSettings(ctx, isClosed)
	s.sampleMutex.Unlock()
	return errors.Join(err, s.sampleClients(ctx), r.binding.updateSubscriptions(ctx))
}

// isDirectAccessClosed is false at a site that was taken over, to whose servers the operator connects after `site open`.
func (r *replica) isDirectAccessClosed() bool {
	isClosed := r.management.Get().DirectAccess == api.DirectAccessClosed || r.unleasedSampleCount.Load() >= maxUnleasedSampleCount
	return isClosed && !r.supervisor.getTunnelPolicy().Takeovers.IsDeposed()
}

func (a *agent) onboardReplica(ctx context.Context, request *api.OnboardRequest) (*api.OnboardResult, error) {
	r, unlock, err := a.lockReplica(request.Resource)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if state := r.management.Get().GetState(); !state.IsAdopted() {
		return nil, fmt.Errorf("the replica is %s", state.Describe())
	}
	if request.Access != "" {
		if err := r.management.Update(func(m *engine.Management) { m.DirectAccess = request.Access }); err != nil {
			return nil, err
		}
	}
	// A server that does not answer has no clients, and monitorClients repeats this.
	if err := r.enforceAccess(ctx); err != nil && r.getNodeStatus().Ready {
		return nil, err
	}
	result := &api.OnboardResult{Resource: r.resource, Access: cmp.Or(r.management.Get().DirectAccess, api.DirectAccessOpen)}
	result.Clients, _ = r.supervisor.directClients.ListClients(time.Now())
	return result, nil
}
