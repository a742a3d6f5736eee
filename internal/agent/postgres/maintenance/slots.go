package maintenance

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/lease"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/postgres/archive"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// slotInterval bounds the confirmed changes that a consumer receives again after a promotion.
	slotInterval = time.Second
	// slotReportTimeout is how long an unreachable standby delays a round.
	slotReportTimeout = 2 * time.Second
	// slotOrderTimeout allows for a restartpoint, or for an advance over much WAL.
	slotOrderTimeout = 5 * time.Minute
	// SlotCopyTimeout also limits the age of the reports by which a standby's restart was judged safe.
	SlotCopyTimeout = 5 * time.Second
	// slotCopyWaitTimeout is how long a preflight waits for the next of the missing copies, with writes flowing.
	slotCopyWaitTimeout = 15 * time.Second
)

// replicateSlots runs on the primary of an open epoch. Without wal_level=logical it ends after one query.
func (m *Maintainer) replicateSlots(ctx context.Context) {
	replicator := &slots.Replicator{Server: m.Server.Slots, Standbys: slotStandbys{m, map[string]time.Time{}}}
	var isEnabled bool
	var lastFailure string
	for clock.Sleep(ctx, slotInterval) == nil {
		var err error
		if !isEnabled {
			isEnabled, err = m.Server.Slots.IsDecodingEnabled(ctx)
		}
		if isEnabled {
			err = replicator.RunRound(ctx)
		}
		switch {
		case err == nil && !isEnabled:
			return
		case err == nil:
			lastFailure = ""
		case err.Error() != lastFailure && ctx.Err() == nil:
			lastFailure = err.Error()
			m.Logger.Warn("a logical replication slot is not replicated to every standby", "error", err)
		}
	}
}

// AddSlotDropWait returns a callback that makes finish wait until no failover can bring a dropped slot back.
func (m *Maintainer) AddSlotDropWait(finish lease.BarrierCallback) lease.BarrierCallback {
	if !m.Server.Slots.HasPendingDrop() {
		return finish
	}
	return func(wait func(context.Context) error) {
		finish(func(ctx context.Context) error {
			if err := m.Server.Slots.SaveDrops(ctx, slotStandbys{m, map[string]time.Time{}}); err != nil || wait == nil {
				return err
			}
			return wait(ctx)
		})
	}
}

// slotStandbys implements slots.Standbys.
type slotStandbys struct {
	*Maintainer
	// streamedAt is when each agent has last reported a streaming standby.
	streamedAt map[string]time.Time
}

func (s slotStandbys) BroadcastOrder(ctx context.Context, order api.SlotOrder) map[string]*api.SlotReport {
	ctx, cancel := context.WithTimeout(ctx, slotReportTimeout)
	defer cancel()
	var mutex sync.Mutex
	reports := map[string]*api.SlotReport{}
	s.runForEachPeer(func(peer inventory.Agent) {
		report, err := s.SendOrder(ctx, peer.Name, order)
		if err != nil {
			s.Logger.Debug("a standby has not reported its slots", "agent", peer.Name, "error", err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		reports[peer.Name] = report
		if report != nil && report.IsStreaming {
			s.streamedAt[peer.Name] = time.Now()
		}
	})
	return reports
}

func (s slotStandbys) SendOrder(ctx context.Context, agent string, order api.SlotOrder) (*api.SlotReport, error) {
	ctx, cancel := context.WithTimeout(ctx, SlotCopyTimeout)
	defer cancel()
	order.Resource = s.Resource
	return peers.Call(ctx, s.Peers, agent, rpc.ApplySlotOrder, &order)
}

// CanRestart lets one replica of a site restart at a time, so that the others take its commits and its readers. The other
// site takes no commit, so a replica there that has been absent for slotCopyWaitTimeout is no longer waited for.
func (s slotStandbys) CanRestart(agent string, reports map[string]*api.SlotReport) bool {
	current := s.Peers.Inventory.Get()
	candidate, _ := current.FindAgent(agent)
	for name, report := range reports {
		peer, _ := current.FindAgent(name)
		isAwaited := peer.Site == s.Server.Agent.Site || time.Since(s.streamedAt[name]) < slotCopyWaitTimeout
		if peer.Site == candidate.Site && isAwaited && (report == nil || !report.IsStreaming) {
			return false
		}
	}
	return true
}

func (s slotStandbys) GetSavedPosition() domain.Position { return s.GetState().SavedPosition }

func (s slotStandbys) SaveLog(ctx context.Context) (domain.Position, error) {
	return s.Server.WriteMarker(ctx)
}

func (s slotStandbys) DownloadSegment(ctx context.Context, agents []string, name string, size domain.LSN) ([]byte, error) {
	if len(agents) == 0 {
		return nil, errors.New("no replica that answers has the slot")
	}
	return s.downloadSegment(ctx, agents, name, size)
}

func (s Service) applySlotOrder(ctx context.Context, order *api.SlotOrder) (*api.SlotReport, error) {
	m, err := s.FindMaintainer(ctx, order.Resource)
	if err != nil {
		return nil, err
	}
	progress, err := m.Server.ReadProgress(ctx)
	for err == nil && len(order.Files) > 0 && progress.Position.Compare(order.Position) < 0 && clock.Sleep(ctx, replayPollInterval) == nil {
		progress, err = m.Server.ReadProgress(ctx)
	}
	if err != nil {
		return nil, err
	}
	if !progress.IsStandby || !m.Server.Management.Get().GetState().IsAdopted() {
		return nil, errors.New("the server is not a managed standby")
	}
	if len(order.Files) == 0 {
		// An advance that ended with its caller's timeout would start from the same position in every round.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), slotOrderTimeout)
		defer cancel()
	}
	sources := slices.Compact([]string{m.GetState().Goal.Upstream, rpc.GetCaller(ctx).Name})
	report, err := m.Server.Slots.ApplyOrder(ctx, order, progress.Position, slots.Host{
		PrepareRestart: func() { m.ReleaseReaders(ctx) },
		DownloadSegment: func(ctx context.Context, name string, size domain.LSN) ([]byte, error) {
			return m.downloadSegment(ctx, sources, name, size)
		},
	})
	if err == nil {
		report.IsStreaming = m.GetState().IsStreaming && !report.IsRestarting
	}
	return report, err
}

// downloadSegment takes a segment from the first of agents that has it, within the host's budget.
func (m *Maintainer) downloadSegment(ctx context.Context, agents []string, name string, size domain.LSN) (content []byte, err error) {
	const chunkSize = 1 << 20
	for _, agent := range agents {
		if content, err = archive.DownloadSegment(ctx, &archivePeers{Maintainer: m}, agent, name, size); err == nil {
			break
		}
	}
	for chunk := range slices.Chunk(content, chunkSize) {
		err = errors.Join(err, m.Server.Budget.WaitForBytes(ctx, len(chunk)))
	}
	return content, err
}

// refreshFindingsWithSlotCopies is refreshFindings, but waits for the copies of a new slot, or those of a rewound replica.
func (h *handoff) refreshFindingsWithSlotCopies(ctx context.Context) ([]domain.Finding, error) {
	var deadline time.Time
	for minFindingCount := math.MaxInt; ; {
		findings, err := h.refreshFindings(ctx, h)
		if !preflight.IsBlockedOnlyBySlotCopies(findings) {
			return findings, err
		}
		if len(findings) < minFindingCount {
			minFindingCount, deadline = len(findings), time.Now().Add(slotCopyWaitTimeout)
			h.reportProgress("waiting for the standbys to load a new logical replication slot")
		}
		if time.Now().After(deadline) || clock.Sleep(ctx, slotInterval) != nil {
			return findings, err
		}
	}
}
