package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/preflight"
)

const (
	checkInterval = 30 * time.Second
	// firstCheckDelay keeps the checks away from the clients that reconnect after a handoff.
	firstCheckDelay = 2 * time.Second
	// targetTimeout limits the wait for the profile of a replica of the other site.
	targetTimeout = 3 * time.Second
	// blockedCopyDelay is the time between two checks of a host that cannot take a copy.
	blockedCopyDelay = 2 * time.Second
)

func (a *agent) readProfile(ctx context.Context, request *api.ProfileRequest) (*preflight.Profile, error) {
	m, err := a.findMaintenance(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	if request.PrecedesHandoff {
		m.expectTakeover()
		go m.server.CreateSpareSegment()
	}
	profile, err := m.server.ReadProfile(ctx, request.WithUsage)
	if err != nil && m.server.IsEmpty() {
		return nil, errors.New("its own copy is not complete yet")
	}
	if networkError, found := errors.AsType[*net.OpError](err); found && networkError.Op == "dial" {
		return nil, errors.New("its server does not accept connections")
	}
	return &profile, err
}

// refreshFindings checks the primary and each replica that answers. Only the other site's replicas can
// block a handoff. It returns an error if the one that would be promoted has not been checked.
func (m *maintenance) refreshFindings(ctx context.Context, precedesHandoff bool) ([]domain.Finding, error) {
	source, err := m.server.ReadProfile(ctx, true)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	findings, target := preflight.CheckUsage(*source.Usage), m.getTunnelPolicy().RemotePrimary
	m.runForEachPeer(func(peer inventory.Agent) {
		timeout := peerTimeout
		if peer.Site != m.agent.config.Site {
			timeout = targetTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		profile, callError := callPeer(ctx, m.agent, peer.Name, api.ReadProfile, &api.ProfileRequest{Resource: m.resource, PrecedesHandoff: precedesHandoff && peer.Site != m.agent.config.Site})
		mutex.Lock()
		defer mutex.Unlock()
		if callError != nil {
			if peer.Name == target {
				err = fmt.Errorf("agent %s of site %s has not answered the preflight checks: %w", peer.Name, peer.Site, callError)
			}
			return
		}
		for _, finding := range preflight.CheckReplica(source, *profile, peer.Name) {
			finding.Blocking = peer.Site != m.agent.config.Site
			findings = append(findings, finding)
		}
	})
	slices.SortFunc(findings, func(a, b domain.Finding) int { return strings.Compare(a.String(), b.String()) })
	findings = preflight.ApplyWaivers(findings, m.config.WaivedFindings)
	if ctx.Err() == nil {
		m.findings.Store(&findings)
	}
	return findings, err
}

func (m *maintenance) checkPeriodically(ctx context.Context) {
	defer m.findings.Store(nil)
	for delay := firstCheckDelay; clock.Sleep(ctx, delay) == nil; delay = checkInterval {
		if _, err := m.refreshFindings(ctx, false); err != nil && ctx.Err() == nil {
			m.logger.Info("the preflight checks are incomplete", "error", err)
		}
	}
}

// getFindings returns the latest findings of a primary.
func (m *maintenance) getFindings() []domain.Finding {
	if findings := m.findings.Load(); findings != nil {
		return *findings
	}
	return nil
}

// prepareHandoff returns the reason that a handoff would lose something, or warms the target.
func (m *maintenance) prepareHandoff(ctx context.Context, isDryRun bool) error {
	findings, err := m.refreshFindings(ctx, true)
	if blocker := preflight.JoinBlocking(findings); blocker != nil {
		return blocker
	}
	if err == nil {
		var tasks sync.WaitGroup
		tasks.Go(func() { m.warmTarget(ctx) })
		if !isDryRun {
			m.prepareSessions(ctx)
		}
		tasks.Wait()
	}
	return err
}

// checkBeforeCopy returns the reason that this empty replica could not serve the data of upstream.
func (m *maintenance) checkBeforeCopy(ctx context.Context, upstream string) error {
	if m.isCopyChecked.Load() || !m.server.IsEmpty() || m.process.GetPID() != 0 {
		return nil
	}
	callContext, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	source, err := callPeer(callContext, m.agent, upstream, api.ReadProfile, &api.ProfileRequest{Resource: m.resource, WithUsage: true})
	if err != nil {
		return fmt.Errorf("upstream %q has not described its data: %w", upstream, err)
	}
	own, err := m.server.ReadProfile(callContext, false)
	if err == nil {
		err = preflight.JoinBlocking(preflight.ApplyWaivers(preflight.CheckReplica(*source, own, m.agent.config.Name), m.config.WaivedFindings))
	}
	if err != nil {
		_ = clock.Sleep(ctx, blockedCopyDelay)
		return fmt.Errorf("the replica is not copied: %w", err)
	}
	m.isCopyChecked.Store(true)
	return nil
}
