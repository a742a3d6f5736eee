package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/pacing"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// An agent reports at once on any change, and otherwise at the interval of its most urgent activity.
	idleReportInterval    = time.Second
	copyReportInterval    = 50 * time.Millisecond
	admissionPollInterval = 5 * time.Millisecond
	// A handoff begins without admission after maxAdmissionWait, or if no control node answers within
	// maxUngrantedWait. Admission only shortens the stall, and safety never depends on it.
	maxAdmissionWait = 10 * time.Second
	maxUngrantedWait = 200 * time.Millisecond
	// A probe connection is replaced after probeLifetime, so that it returns to the preferred path.
	probeLifetime   = time.Minute
	probeRetryDelay = 100 * time.Millisecond
)

// linkScheduler reports the agent's demand for the link to the site's leading control node, and
// applies the grants to the pacer.
type linkScheduler struct {
	agent *agent
	pacer *pacing.Pacer
	// changed asks for a report.
	changed chan struct{}

	mutex     sync.Mutex
	grant     api.LinkGrant
	grantedAt time.Time
	// granted is closed and replaced with each grant.
	granted chan struct{}
}

func newLinkScheduler(a *agent) *linkScheduler {
	return &linkScheduler{agent: a, pacer: pacing.NewPacer(a.inventory.Get().Link), changed: make(chan struct{}, 1), granted: make(chan struct{})}
}

// exchangeReports runs until ctx ends.
func (s *linkScheduler) exchangeReports(ctx context.Context) {
	store, leaderIndex := s.agent.store, 0
	var isSeeding bool
	for ctx.Err() == nil {
		report := s.buildReport()
		report.IsSeeding = isSeeding && !report.IsHandoffActive
		requestTime := time.Now()
		for range store.addresses {
			callContext, cancel := context.WithTimeout(ctx, storeCallTimeout)
			grant, err := rpc.ReportLink.Call(callContext, store.client, store.addresses[leaderIndex], &report)
			cancel()
			if err == nil {
				s.mutex.Lock()
				s.grant, s.grantedAt = *grant, requestTime
				close(s.granted)
				s.granted = make(chan struct{})
				s.mutex.Unlock()
				// Only the site store's leader grants, and any other member adds a round trip to each transition.
				store.preferred.Store(int32(leaderIndex))
				break
			}
			leaderIndex = (leaderIndex + 1) % len(store.addresses)
		}
		isSeeding = s.applyGrant(report)
		if isSeeding != report.IsSeeding {
			continue
		}
		select {
		case <-time.After(chooseReportInterval(report)):
		case <-s.changed:
		case <-ctx.Done():
		}
	}
}

func chooseReportInterval(report api.LinkReport) time.Duration {
	interval := idleReportInterval
	for _, demand := range report.Handoffs {
		if !demand.IsAdmitted {
			return copyReportInterval
		}
	}
	for _, demand := range report.Copies {
		if demand.IsStarted {
			return copyReportInterval
		}
		interval = 4 * copyReportInterval
	}
	return interval
}

func (s *linkScheduler) buildReport() api.LinkReport {
	load := s.pacer.GetLoad()
	report := api.LinkReport{Agent: s.agent.config.Name, WALRate: load.WALRate}
	if load.RTT > 0 {
		report.QueueDelay = &load.QueueDelay
	}
	var walDemand, totalDeliveredRate domain.Bandwidth
	var hasLaggingStream bool
	for _, replica := range s.agent.listAllReplicas() {
		name, o := replica.resource, &replica.supervisor.outbound
		walRate := o.estimateLinkRate()
		walDemand += walRate
		deliveredRate, isLagging := replica.supervisor.estimateDeliveredRate()
		if hasLaggingStream = hasLaggingStream || isLagging; !isLagging {
			deliveredRate = walRate
		}
		totalDeliveredRate += deliveredRate
		report.IsHandoffActive = report.IsHandoffActive || o.isHandoffActive()
		if state := o.handoffState.Load(); state != handoffNone {
			report.Handoffs = append(report.Handoffs, api.HandoffDemand{
				Resource: name, IsAdmitted: state == handoffAdmitted, IsInBatch: o.isInBatch.Load(), WALRate: walRate,
				IsLagging: o.catchUp.isLagging.Load(), IsLaggingReturn: o.catchUp.needsLink.Load(),
			})
		}
		for _, job := range o.listCopies() {
			if status, isStarted := job.getStatus(); job.isRemote {
				remainingBytes := status.TotalBytes - status.CopiedBytes
				report.Copies = append(report.Copies,
					api.CopyDemand{Resource: name, IsStarted: isStarted, WALRate: walRate, RemainingBytes: remainingBytes, CopyRate: job.predictRate(status)})
			}
		}
	}
	s.pacer.SetWALDemand(walDemand)
	if !hasLaggingStream {
		totalDeliveredRate = 0
	}
	s.pacer.SetDeliveredRate(totalDeliveredRate)
	return report
}

func (s *linkScheduler) getGrant() (grant api.LinkGrant, isValid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.grant, time.Since(s.grantedAt) < pacing.GrantTimeout
}

// applyGrant reports whether a copy runs. Without a valid grant, the started copies share the agent's
// fallback limit, and no other starts.
func (s *linkScheduler) applyGrant(report api.LinkReport) (isSeeding bool) {
	grant, isValid := s.getGrant()
	isPaused := report.IsHandoffActive || isValid && grant.IsPaused
	s.pacer.SetYielding(isValid && grant.IsWALYielding)
	s.pacer.SetLocalDelay(isValid && grant.IsDelayLocal)
	var limit domain.Bandwidth
	grants := map[*copyJob]api.CopyGrant{}
	for _, replica := range s.agent.listAllReplicas() {
		replica.supervisor.outbound.catchUp.isDeferred.Store(isValid && slices.Contains(grant.DeferredReturns, replica.resource))
		for _, job := range replica.supervisor.outbound.listCopies() {
			own, isGranted := grant.Copies[replica.resource]
			switch _, isStarted := job.getStatus(); {
			case !job.isRemote:
				continue
			case isValid && isGranted:
				limit += own.Limit
			case !isValid && isStarted:
				limit = pacing.GetFallbackLimit(s.agent.inventory.Get(), s.agent.config.Site)
				own = api.CopyGrant{}
			default:
				own = api.CopyGrant{Blocker: fmt.Sprintf("no control node of site %s has admitted it", s.agent.config.Site)}
			}
			if own.Blocker == "" && isPaused && !s.agent.inventory.Get().Link.DisablePacing {
				own.Blocker = "paused for a handoff"
			}
			grants[job], isSeeding = own, isSeeding || own.Blocker == "" && !isPaused
		}
	}
	if limit > 0 {
		s.pacer.SetSeedingLimit(limit)
	}
	for job, own := range grants {
		job.grant.Store(&own)
	}
	return isSeeding
}

// waitForHandoffAdmission returns once the site's copies are paused and the link has room for the
// WAL of resource. It stores what it waits for in blocker.
func (s *linkScheduler) waitForHandoffAdmission(ctx context.Context, resource string, blocker *atomic.Pointer[string]) {
	defer blocker.Store(nil)
	for startTime := time.Now(); time.Since(startTime) < maxAdmissionWait && ctx.Err() == nil; {
		s.mutex.Lock()
		reason, isAnswered := s.grant.HandoffBlockers[resource]
		timeout, granted := maxUngrantedWait-min(time.Since(s.grantedAt), time.Since(startTime)), s.granted
		s.mutex.Unlock()
		if isAnswered && reason == "" || timeout <= 0 {
			return
		}
		blocker.Store(&reason)
		select {
		case <-granted:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
	}
}

// probeLink keeps one probe connection to an agent of the other site, until ctx ends.
func (s *linkScheduler) probeLink(ctx context.Context) {
	a := s.agent
	for ctx.Err() == nil {
		peers := slices.DeleteFunc(slices.Clone(a.inventory.Get().Agents), func(peer inventory.Agent) bool { return peer.Site == a.config.Site })
		if len(peers) == 0 {
			_ = clock.Sleep(ctx, probeRetryDelay)
			continue
		}
		probeContext, cancel := context.WithTimeout(ctx, probeLifetime)
		if connection, _, err := a.dialUpstream(probeContext, peers[rand.N(len(peers))].Name, replicationHello{IsProbe: true}); err == nil {
			// A connection that fails is replaced by one to another peer.
			_ = s.pacer.ProbeLink(probeContext, connection)
		}
		_ = clock.Sleep(probeContext, probeRetryDelay)
		cancel()
	}
}
