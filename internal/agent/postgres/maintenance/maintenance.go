package maintenance

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/prewarm"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	readerCheckInterval = 100 * time.Millisecond
	// takeoverDuration is how long after the start of a handoff, or of an epoch, a standby's readers must
	// not delay its replay. It acknowledges the new timeline only once it has replayed the old one.
	takeoverDuration = 10 * time.Second
)

// State is what the agent knows of a replica at one moment.
type State struct {
	Goal          ownership.Goal
	ReachedGoalID uint64
	Tunnel        ownership.TunnelPolicy
	// Position is the last that the server has reported.
	Position domain.Position
	// SavedPosition is the end of the part of a primary's log that is on a majority.
	SavedPosition domain.Position
	// IsTracking is set while the position of a standby is awaited, and IsStreaming once it has caught up.
	IsTracking, IsStreaming bool
	// IsHandingOff is set during the replica's own handoff, unless that is a dry run.
	IsHandingOff bool
}

// Config connects a Maintainer to its agent.
type Config struct {
	Resource string
	Server   *postgres.Engine
	Gate     *gate.Gate
	Peers    peers.Client
	Logger   *slog.Logger
	GetState func() State
	// ReleaseReaders moves a standby's sessions to another before a planned restart.
	ReleaseReaders func(context.Context)
	// AwaitOtherHandoffs returns once the host takes part in no handoff of another resource, or after a timeout.
	AwaitOtherHandoffs func(context.Context)
	// SkipEpochs returns once the next epoch is above last.
	SkipEpochs func(ctx context.Context, last domain.Epoch) error
}

// Maintainer implements engine.Maintainer for one replica.
type Maintainer struct {
	Config
	findings atomic.Pointer[[]domain.Finding]
	// isCopyChecked is set once this host has passed the checks for a copy.
	isCopyChecked atomic.Bool
	// takeoverEnd is the reading of clock.ReadBootTime until which blocking readers are ended.
	takeoverEnd          atomic.Int64
	forecast             handoffForecast
	warmer               *prewarm.Warmer
	getSessionReplicator func() *gate.SessionReplicator
	pageRelay            pageRelay
	// lastArchivedTimeline is where the next search of the WAL archive continues.
	lastArchivedTimeline atomic.Uint64
	// digestRetryTimes maps a peer that has not answered to the time.Time before which no page digests are requested from it.
	digestRetryTimes sync.Map
	// sealedTransfer is set from the seal of a handoff with unlogged relations until its result.
	sealedTransfer atomic.Pointer[sealedTransfer]
}

// New starts no work.
func New(config Config) *Maintainer {
	m := &Maintainer{Config: config}
	m.warmer = &prewarm.Warmer{ListBuffers: m.Server.ListBuffers, LoadBlocks: m.loadBlocksAtTarget}
	m.Server.FetchSegment, m.Server.Retention.RunCheckpoint = m.fetchRemovedSegment, m.runRemovingCheckpoint
	m.Server.RequestSlots = m.requestSlots
	m.getSessionReplicator = sync.OnceValue(m.newSessionReplicator)
	m.Server.Pages = m.newPageChecker()
	return m
}

// Service answers the calls of the other replicas' maintainers.
type Service struct {
	// FindMaintainer must also authorize the caller.
	FindMaintainer func(ctx context.Context, resource string) (*Maintainer, error)
}

// RegisterProcedures adds the service to mux.
func (s Service) RegisterProcedures(mux *http.ServeMux) {
	rpc.ReadProfile.Register(mux, s.readProfile)
	rpc.CompareLogs.Register(mux, s.compareLogs)
	rpc.WarmBuffers.Register(mux, s.warmBuffers)
	rpc.RunCheckpoint.Register(mux, s.runCheckpoint)
	rpc.ReadPromotionCount.Register(mux, s.readPromotionCount)
	rpc.PrepareSession.Register(mux, s.prepareSession)
	rpc.ReserveSessions.Register(mux, s.reserveSessions)
	rpc.ExchangeArchivedPosition.Register(mux, s.exchangeArchivedPosition)
	rpc.StageUnloggedPages.Register(mux, s.stageUnloggedPages)
	rpc.ReadUnloggedInstallation.Register(mux, s.readUnloggedInstallation)
	rpc.ReadPageDigests.Register(mux, s.readPageDigests)
	rpc.ApplySlotOrder.Register(mux, s.applySlotOrder)
	rpc.ReadSlotOffers.Register(mux, s.readSlotOffers)
	rpc.ReadSegmentChunk.Register(mux, s.readSegmentChunk)
}

// runForEachPeer calls visit concurrently for the other replicas, except those of a closed site.
func (m *Maintainer) runForEachPeer(visit func(peer inventory.Agent)) {
	var calls sync.WaitGroup
	for _, placement := range m.Server.GetCurrentResource().Replicas {
		peer, _ := m.Peers.Inventory.Get().FindAgent(placement.Agent)
		if peer.Name != m.Server.Agent.Name && (peer.Site == m.Server.Agent.Site || !m.GetState().Tunnel.IsFinalized) {
			calls.Go(func() { visit(peer) })
		}
	}
	calls.Wait()
}

// PrepareDetach implements engine.Maintainer.
func (m *Maintainer) PrepareDetach(ctx context.Context) (needsRestart bool, err error) {
	m.Server.Archive.AwaitTakeover(ctx)
	return m.Server.PrepareRelease(ctx)
}

// ReleasePrimary implements engine.Maintainer.
func (m *Maintainer) ReleasePrimary() (notes []string, err error) {
	return m.Server.Archive.ReleaseArchiver()
}

func (m *Maintainer) expectTakeover() {
	m.takeoverEnd.Store(int64(clock.ReadBootTime() + takeoverDuration))
}

// Run does the periodic work until ctx ends.
func (m *Maintainer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.checkPages(ctx) })
	tasks.Go(func() { m.retainWAL(ctx) })
	tasks.Go(func() { m.checkFileEnds(ctx) })
	var taskGoal ownership.Goal
	var lastEpoch domain.Epoch
	cancelTasks := context.CancelFunc(func() {})
	defer func() { cancelTasks() }()
	for clock.Sleep(ctx, clock.UntilTick(readerCheckInterval)) == nil {
		state := m.GetState()
		goal, isReached, policy := state.Goal, state.ReachedGoalID == state.Goal.ID, state.Tunnel
		// The first epoch that the agent sees is usually not new. If it is, and its primary waits, the marker becomes overdue.
		isNewEpoch := lastEpoch != 0 && policy.DialEpoch != lastEpoch
		lastEpoch = policy.DialEpoch
		if state.IsTracking && !policy.IsDryRun || policy.IsMarkerOverdue || isNewEpoch {
			m.expectTakeover()
		}
		if goal.ID != taskGoal.ID {
			cancelTasks()
		}
		switch isLeading := goal.Mode == ownership.ModeLead; {
		case isLeading && isReached && goal.ID != taskGoal.ID:
			taskContext, cancel := context.WithCancel(ctx)
			taskGoal, cancelTasks = goal, cancel
			tasks.Go(func() { m.replicateSlots(taskContext) })
			tasks.Go(func() { m.continueArchive(taskContext) })
			tasks.Go(func() { m.guardTablespaces(taskContext) })
			tasks.Go(func() {
				m.AwaitOtherHandoffs(taskContext)
				tasks.Go(func() { m.restoreCounters(taskContext, goal.Epoch) })
				tasks.Go(func() { m.checkPeriodically(taskContext) })
				tasks.Go(func() { m.keepTargetWarm(taskContext) })
				tasks.Go(func() { m.keepSessionsPrepared(taskContext) })
				m.keepRecoveryShort(taskContext)
			})
		case m.Server.GetCurrentResource().HasReadReplica(m.Server.Agent.Name): // Nothing waits for its replay.
		case isLeading && !isReached || goal.Mode == ownership.ModeFollow && isReached && clock.ReadBootTime() < time.Duration(m.takeoverEnd.Load()):
			// An error means that the server is starting or stopping.
			queryContext, cancel := context.WithTimeout(ctx, peers.OptionalCallTimeout)
			_ = m.Server.EndBlockingReaders(queryContext, m.Gate.ListServerPorts())
			if policy.IsMarkerOverdue {
				_ = m.Server.ResumeReplay(queryContext)
			}
			cancel()
		}
	}
}
