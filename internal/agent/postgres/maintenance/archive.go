package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// archiveInterval also gives a sealed primary the time to exit before its successor asks what it has archived.
	archiveInterval     = time.Second
	segmentChunkTimeout = 10 * time.Second
	// timelineSearchTimeout limits how long an archive that does not answer delays a handoff.
	timelineSearchTimeout = 3 * time.Second
)

// skipArchivedTimelines keeps the next epoch above the timelines that restored backups have archived. An archive
// that cannot be read must not block a rollback.
func (m *Maintainer) skipArchivedTimelines(ctx context.Context) error {
	searchContext, cancelSearch := context.WithTimeout(ctx, timelineSearchTimeout)
	defer cancelSearch()
	last, err := m.Server.FindArchivedTimeline(searchContext, domain.Timeline(m.lastArchivedTimeline.Load()))
	if err != nil {
		m.Logger.Info("the WAL archive has not shown all its timelines", "error", err)
	}
	m.lastArchivedTimeline.Store(uint64(last))
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	return m.SkipEpochs(ctx, domain.Epoch(last))
}

// continueArchive runs on the primary of an open epoch, and tells the other replicas of each advance.
func (m *Maintainer) continueArchive(ctx context.Context) {
	peers := &archivePeers{Maintainer: m}
	takeover := m.Server.Archive.NewTakeover(peers, m.Server.ReadArchivedFile)
	for clock.Sleep(ctx, archiveInterval) == nil {
		archived, err := takeover.Advance(ctx)
		if err != nil && ctx.Err() == nil {
			m.Logger.Warn("the progress of WAL archiving is not tracked", "error", err)
		} else if archived.Compare(peers.announced) > 0 {
			peers.announced = archived
			peers.ExchangePositions(ctx)
		}
	}
}

// archivePeers implements archive.Peers.
type archivePeers struct {
	*Maintainer
	announced        domain.Position
	allowsIncomplete bool
}

func (p *archivePeers) ExchangePositions(ctx context.Context) (reachable []string, unreachableCount int) {
	ctx, cancel := context.WithTimeout(ctx, peers.OptionalCallTimeout)
	defer cancel()
	// The next Advance reports an error of the local file.
	own, _ := p.Server.Archive.MergeState(api.ArchivedPosition{Resource: p.Resource})
	own.Position = p.announced
	var mutex sync.Mutex
	p.runForEachPeer(func(peer inventory.Agent) {
		reply, err := peers.Call(ctx, p.Peers, peer.Name, rpc.ExchangeArchivedPosition, &own)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case err != nil:
			unreachableCount++
			return
		case peer.Site == p.Server.Agent.Site:
			reachable = slices.Insert(reachable, 0, peer.Name)
		default:
			reachable = append(reachable, peer.Name)
		}
		_, _ = p.Server.Archive.MergeState(*reply)
	})
	return reachable, unreachableCount
}

func (p *archivePeers) ReadSegmentChunk(ctx context.Context, peer, name string, offset domain.LSN) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, segmentChunkTimeout)
	defer cancel()
	chunk, err := peers.Call(ctx, p.Peers, peer, rpc.ReadSegmentChunk, &api.SegmentRequest{Resource: p.Resource, Name: name, Offset: offset, AllowsIncomplete: p.allowsIncomplete})
	if err != nil {
		return nil, err
	}
	return chunk.Content, nil
}

func (s Service) exchangeArchivedPosition(ctx context.Context, request *api.ArchivedPosition) (*api.ArchivedPosition, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	if state := m.Server.Management.Get().GetState(); !state.IsAdopted() {
		return nil, fmt.Errorf("the replica is %s", state.Describe())
	}
	merged, err := m.Server.Archive.MergeState(*request)
	return &merged, err
}

func (s Service) readSegmentChunk(ctx context.Context, request *api.SegmentRequest) (*api.SegmentChunk, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	if request.AllowsIncomplete {
		content, err := m.Server.ReadIncompleteSegment(request.Name, request.Offset)
		return &api.SegmentChunk{Content: content}, err
	}
	wasPreserved := m.Server.HasPreservedWAL(request.Name)
	content, err := m.Server.Archive.ReadRetainedChunk(request.Name, request.Offset)
	if wasPreserved || m.Server.HasPreservedWAL(request.Name) {
		return nil, errors.New("the replica is being repaired")
	}
	if err == nil && len(content) == 0 {
		content, err = m.Server.ReadSegmentChunk(request.Name, request.Offset)
	}
	return &api.SegmentChunk{Content: content}, err
}
