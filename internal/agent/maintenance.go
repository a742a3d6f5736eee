package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	readerCheckInterval = 100 * time.Millisecond
	// takeoverDuration is how long after the start of a handoff, or of an epoch, a standby's readers must
	// not delay its replay. It acknowledges the new timeline only once it has replayed the old one.
	takeoverDuration = 10 * time.Second
	// peerTimeout limits a call to a replica whose answer is optional.
	peerTimeout = 500 * time.Millisecond
)

// maintenance is the work on a PostgreSQL replica that ownership does not depend on: preflight
// checks, warm buffers at the other site, and the continuity of the WAL archive.
type maintenance struct {
	*supervisor
	server *postgres.Engine
	config inventory.Resource
	gate   *gate.Gate

	findings atomic.Pointer[[]domain.Finding]
	// isCopyChecked is set once this host has passed the checks for a copy.
	isCopyChecked atomic.Bool
	// takeoverEnd is the reading of readClock until which blocking readers are ended.
	takeoverEnd atomic.Int64
	// warmRequests holds at most the one request that waits behind the running one.
	warmRequests chan warmRequest
}

// maintainer is the part of maintenance that a supervisor calls for every kind of resource.
type maintainer interface {
	runMaintenance(ctx context.Context)
	getFindings() []domain.Finding
	prepareHandoff(ctx context.Context, isDryRun bool) error
	checkBeforeCopy(ctx context.Context, upstream string) error
}

// noMaintenance is the maintainer of a Redis.
type noMaintenance struct{}

func (noMaintenance) runMaintenance(context.Context)                {}
func (noMaintenance) getFindings() []domain.Finding                 { return nil }
func (noMaintenance) prepareHandoff(context.Context, bool) error    { return nil }
func (noMaintenance) checkBeforeCopy(context.Context, string) error { return nil }

func newMaintenance(s *supervisor) maintainer {
	server, isPostgres := s.engine.(*postgres.Engine)
	if !isPostgres {
		return noMaintenance{}
	}
	return &maintenance{supervisor: s, server: server, config: server.Resource, warmRequests: make(chan warmRequest, 1)}
}

func (a *agent) registerMaintenance(mux *http.ServeMux) {
	api.ReadProfile.Register(mux, a.readProfile)
	api.WarmBuffers.Register(mux, a.warmBuffers)
	api.RunCheckpoint.Register(mux, a.runCheckpoint)
	api.PrepareSession.Register(mux, a.prepareSession)
	api.ExchangeArchivedPosition.Register(mux, a.exchangeArchivedPosition)
	api.ReadSegmentChunk.Register(mux, a.readSegmentChunk)
}

// findMaintenance authorizes a call from another agent of resource.
func (a *agent) findMaintenance(ctx context.Context, resource string) (*maintenance, error) {
	found, err := a.findReplica(resource)
	if err != nil {
		return nil, err
	}
	m, isPostgres := found.supervisor.maintenance.(*maintenance)
	switch {
	case !isPostgres:
		return nil, fmt.Errorf("resource %q is not a PostgreSQL", resource)
	case !m.config.IsReplicaAgent(api.GetCaller(ctx).Subject):
		return nil, api.DenyCaller(ctx, "access resource %q", resource)
	}
	return m, nil
}

// callPeer calls procedure on the agent called name, over the first path that answers.
func callPeer[Request, Response any](ctx context.Context, a *agent, name string, procedure api.Unary[Request, Response], request *Request) (*Response, error) {
	peer, found := a.inventory.FindAgent(name)
	if !found {
		return nil, errors.New("no primary is known")
	}
	return procedure.CallNode(ctx, a.store.client, peer.API.GetAddresses(a.config.Site, peer.Site), request)
}

// runForEachPeer calls visit concurrently for the other replicas, except those of a closed site.
func (m *maintenance) runForEachPeer(visit func(peer inventory.Agent)) {
	var calls sync.WaitGroup
	for _, placement := range m.config.Replicas {
		peer, _ := m.agent.inventory.FindAgent(placement.Agent)
		if peer.Name != m.agent.config.Name && (peer.Site == m.agent.config.Site || !m.getTunnelPolicy().IsFinalized) {
			calls.Go(func() { visit(peer) })
		}
	}
	calls.Wait()
}

func (m *maintenance) expectTakeover() { m.takeoverEnd.Store(int64(readClock() + takeoverDuration)) }

// runMaintenance does the periodic work until ctx ends.
func (m *maintenance) runMaintenance(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.serveWarmRequests(ctx) })
	var duties ownership.Goal
	var lastEpoch domain.Epoch
	endDuties := context.CancelFunc(func() {})
	defer func() { endDuties() }()
	for clock.Sleep(ctx, clock.UntilTick(readerCheckInterval)) == nil {
		m.mutex.Lock()
		goal, isReached, isTracking, epoch := m.goal, m.report.ReachedGoalID == m.goal.ID, m.trackPosition, m.tunnelPolicy.DialEpoch
		m.mutex.Unlock()
		if isTracking || epoch != lastEpoch {
			lastEpoch = epoch
			m.expectTakeover()
		}
		if goal.ID != duties.ID {
			endDuties()
		}
		switch isLeading := goal.Mode == ownership.ModeLead; {
		case isLeading && isReached && goal.ID != duties.ID:
			dutyContext, cancel := context.WithCancel(ctx)
			duties, endDuties = goal, cancel
			tasks.Go(func() { m.continueArchive(dutyContext) })
			tasks.Go(func() { m.checkPeriodically(dutyContext) })
			tasks.Go(func() { m.warmPeriodically(dutyContext) })
		case isLeading && !isReached || goal.Mode == ownership.ModeFollow && isReached && readClock() < time.Duration(m.takeoverEnd.Load()):
			// An error means that the server is starting or stopping.
			queryContext, cancel := context.WithTimeout(ctx, peerTimeout)
			_ = m.server.EndBlockingReaders(queryContext)
			cancel()
		}
	}
}
