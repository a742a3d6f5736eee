package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/capacity"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	checkInterval = 30 * time.Second
	// firstCheckDelay keeps the checks away from the clients that reconnect after a handoff.
	firstCheckDelay = 2 * time.Second
	// targetTimeout limits the wait for the profile of a replica of the other site.
	targetTimeout          = 3 * time.Second
	upstreamProfileTimeout = 30 * time.Second
	// minStandbyTimeout is the least time for which a batch waits for the other profiles once it has the target's.
	minStandbyTimeout = 250 * time.Millisecond
	// blockedCopyDelay is the time between two checks of a host that cannot take a copy.
	blockedCopyDelay = 2 * time.Second
)

func (s Service) readProfile(ctx context.Context, request *api.ProfileRequest) (*preflight.Profile, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	if request.CatalogPosition != (domain.Position{}) {
		return m.readReplayedUsage(ctx, request)
	}
	if request.PrecedesSwitchover {
		m.Server.PostponeChecksums()
	}
	if request.PrecedesHandoff {
		m.expectTakeover()
		go m.Server.CreateSpareSegments(request.BurstSize)
	}
	profile, err := m.Server.Checker.ReadProfile(ctx, request.WithUsage)
	if err == nil && profile.Configuration != nil && !request.WithUsage {
		// Open connections also answer while the postmaster hangs, which no promotion survives.
		err = m.Server.Ping(ctx)
	}
	if err != nil && m.Server.IsEmpty() {
		return nil, errors.New("its own copy is not complete yet")
	}
	if networkError, found := errors.AsType[*net.OpError](err); found && networkError.Op == "dial" {
		return nil, errors.New("its server does not accept connections")
	}
	profile.HasChecksums = !m.Server.LacksChecksums()
	return &profile, err
}

// refreshFindings checks the primary and each replica that answers. Only the other site's replicas can
// block a handoff. It returns an error if the one that would be promoted has not been checked. h is nil outside a handoff.
func (m *Maintainer) refreshFindings(ctx context.Context, h *handoff) ([]domain.Finding, error) {
	callContext, cancelCalls := context.WithCancel(ctx)
	defer cancelCalls()
	startedAt, target := time.Now(), m.GetState().Tunnel.RemotePrimary
	answers := m.requestProfiles(callContext, h != nil && !h.order.DryRun)
	source, err := m.Server.Checker.ReadProfile(ctx, true)
	if err != nil {
		return nil, err
	}
	if source.Usage.UnloggedRelations, err = m.removeTransferable(ctx, source.Usage.UnloggedRelations); err != nil {
		return nil, err
	}
	findings := preflight.CheckUsage(*source.Usage)
	// A slow standby must not delay a batch, unless the periodic check has found a reason to wait for it.
	awaitsStandbys := h == nil || h.order.DryRun || !h.order.IsAwaited() || preflight.JoinBlocking(m.GetFindings()) != nil
	for answer := range answers {
		peer, callError := answer.peer, answer.err
		if peer.Name == target && !awaitsStandbys {
			time.AfterFunc(max(minStandbyTimeout, time.Since(startedAt)), cancelCalls)
		}
		var differences []domain.Finding
		if callError == nil {
			if h != nil && peer.Site != m.Server.Agent.Site {
				h.recheck.WatchHost(peer.Name, source.Host, answer.profile.Host)
			}
			differences, callError = checkProfile(source, *answer.profile, peer.Name, peer.Name == target)
		}
		if callError != nil && peer.Name == target {
			err = fmt.Errorf("agent %s of site %s has not answered the preflight checks: %w", peer.Name, peer.Site, callError)
		}
		for _, finding := range differences {
			finding.Blocking = peer.Site != m.Server.Agent.Site
			findings = append(findings, finding)
		}
	}
	slices.SortFunc(findings, func(a, b domain.Finding) int { return strings.Compare(a.String(), b.String()) })
	findings = preflight.ApplyWaivers(findings, m.Server.ListWaivers())
	if ctx.Err() == nil {
		m.findings.Store(&findings)
	}
	return findings, cmp.Or(err, ctx.Err())
}

type profileAnswer struct {
	peer    inventory.Agent
	profile *preflight.Profile
	err     error
}

// requestProfiles closes the returned channel after one answer for each other replica, or once ctx has ended.
func (m *Maintainer) requestProfiles(ctx context.Context, precedesHandoff bool) <-chan profileAnswer {
	answers, burstSize := make(chan profileAnswer), m.estimateBurstSize()
	go func() {
		defer close(answers)
		m.runForEachPeer(func(peer inventory.Agent) {
			timeout, isRemote := peers.OptionalCallTimeout, peer.Site != m.Server.Agent.Site
			if isRemote {
				timeout = targetTimeout
			}
			callContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			request := &api.ProfileRequest{Resource: m.Resource, PrecedesHandoff: precedesHandoff && isRemote, BurstSize: burstSize}
			profile, err := peers.Call(callContext, m.Peers, peer.Name, rpc.ReadProfile, request)
			select {
			case answers <- profileAnswer{peer, profile, err}:
			case <-ctx.Done():
			}
		})
	}()
	return answers
}

func (m *Maintainer) removeTransferable(ctx context.Context, unloggedNames []string) ([]string, error) {
	transfer, err := m.Server.Checker.PlanUnloggedTransfer(ctx, unloggedNames)
	if err != nil {
		return nil, err
	}
	return transfer.RemoveCovered(unloggedNames), nil
}

// checkProfile returns an error if the replica's server has not answered. The target's missing slot copies are findings
// even then, since its server restarts to load them.
func checkProfile(source, replica preflight.Profile, agent string, isTarget bool) (findings []domain.Finding, err error) {
	findings = preflight.CheckReplica(source, replica, agent)
	if replica.Configuration == nil {
		err = errors.New("its server has not reported its configuration")
	}
	if err == nil || isTarget {
		findings = append(findings, preflight.CheckSlotCopies(*source.Usage, replica, agent)...)
	}
	return findings, err
}

// estimateBurstSize returns the log of the capacity.Window after a promotion, in which the first change of each page logs its image.
func (m *Maintainer) estimateBurstSize() uint64 {
	const bytesPerRequest, maxSize = 24 << 10, 512 << 20
	return uint64(min(m.Gate.GetLoad().RequestsPerSecond*capacity.Window.Seconds()*bytesPerRequest, maxSize))
}

func (m *Maintainer) checkPeriodically(ctx context.Context) {
	defer m.findings.Store(nil)
	repeatCheck(ctx, func() error {
		for m.Gate.HasBacklog() && clock.Sleep(ctx, readinessPollInterval) == nil {
			continue
		}
		_, err := m.refreshFindings(ctx, nil)
		if err := errors.Join(err, m.skipArchivedTimelines(ctx)); err != nil && ctx.Err() == nil {
			m.Logger.Info("the preflight checks are incomplete", "error", err)
		}
		return err
	})
}

// repeatCheck runs check every checkInterval. A failed check may have omitted findings, so it is retried with a backoff.
func repeatCheck(ctx context.Context, check func() error) {
	for delay, retryDelay := firstCheckDelay, firstCheckDelay; clock.Sleep(ctx, delay) == nil; {
		if check() == nil {
			delay, retryDelay = checkInterval, firstCheckDelay
		} else {
			delay, retryDelay = retryDelay, min(2*retryDelay, checkInterval)
		}
	}
}

// GetFindings returns the latest findings of a primary.
func (m *Maintainer) GetFindings() []domain.Finding {
	if findings := m.findings.Load(); findings != nil {
		return *findings
	}
	return nil
}

// HasRunPreflight reports whether GetFindings has the result of a check.
func (m *Maintainer) HasRunPreflight() bool { return m.findings.Load() != nil }

// CheckBeforeCopy returns the reason that this empty replica could not serve the data of upstream.
func (m *Maintainer) CheckBeforeCopy(ctx context.Context, upstream string) error {
	if m.isCopyChecked.Load() || !m.Server.IsEmpty() || m.Server.Process.GetPID() != 0 {
		return nil
	}
	callContext, cancel := context.WithTimeout(ctx, upstreamProfileTimeout)
	defer cancel()
	source, err := peers.Call(callContext, m.Peers, upstream, rpc.ReadProfile, &api.ProfileRequest{Resource: m.Resource, WithUsage: true})
	if err != nil {
		return fmt.Errorf("upstream %q has not described its data: %w", upstream, err)
	}
	own, err := m.Server.Checker.ReadProfile(callContext, false)
	if err == nil {
		err = preflight.JoinBlocking(preflight.ApplyWaivers(preflight.CheckReplica(*source, own, m.Server.Agent.Name), m.Server.ListWaivers()))
	}
	if err != nil {
		_ = clock.Sleep(ctx, blockedCopyDelay)
		return fmt.Errorf("the replica is not copied: %w", err)
	}
	m.isCopyChecked.Store(true)
	return nil
}

// CheckSuccessors returns what a move of the primary to any of agents would lose.
// It waits for the round that removes the copies of a dropped slot.
func (m *Maintainer) CheckSuccessors(ctx context.Context, agents []string) error {
	return m.checkSuccessors(ctx, agents, func(names []string) ([]string, error) {
		if len(agents) == 0 { // The primary has drained, so no transfer can begin.
			return names, nil
		}
		return m.removeTransferable(ctx, names)
	})
}

// checkSuccessors takes a function that selects the unlogged relations which would be lost.
func (m *Maintainer) checkSuccessors(ctx context.Context, agents []string, selectLost func(names []string) ([]string, error)) (err error) {
	var source preflight.Profile
	if len(agents) == 0 { // Writes are held.
		source.Usage, err = m.Server.Checker.DescribeHeldUsage(ctx)
	} else {
		source, err = m.Server.Checker.ReadProfile(ctx, true)
	}
	if err == nil {
		source.Usage.UnloggedRelations, err = selectLost(source.Usage.UnloggedRelations)
	}
	if err != nil {
		return err
	}
	findings := preflight.CheckUsage(*source.Usage)
	for _, agent := range agents {
		profile, err := m.readSuccessorProfile(ctx, agent, *source.Usage)
		if err != nil {
			return fmt.Errorf("agent %s has not answered the preflight checks: %w", agent, err)
		}
		findings = append(findings, preflight.CheckReplica(source, *profile, agent)...)
		findings = append(findings, preflight.CheckSlotCopies(*source.Usage, *profile, agent)...)
	}
	return preflight.JoinBlocking(preflight.ApplyWaivers(findings, m.Server.ListWaivers()))
}

func (m *Maintainer) readSuccessorProfile(ctx context.Context, agent string, usage preflight.Usage) (*preflight.Profile, error) {
	for deadline := time.Now().Add(slotCopyWaitTimeout); ; {
		callContext, cancel := context.WithTimeout(ctx, targetTimeout)
		profile, err := peers.Call(callContext, m.Peers, agent, rpc.ReadProfile, &api.ProfileRequest{Resource: m.Resource, PrecedesSwitchover: true})
		cancel()
		if err != nil || len(preflight.ListDroppedSlotCopies(usage, *profile)) == 0 || time.Now().After(deadline) || clock.Sleep(ctx, slotInterval/4) != nil {
			return profile, err
		}
	}
}
