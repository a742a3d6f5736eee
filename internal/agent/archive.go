package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// archiveInterval also gives a sealed primary the time to exit before its successor asks what it has archived.
	archiveInterval     = time.Second
	segmentChunkTimeout = 10 * time.Second
)

// continueArchive runs on the primary of an open epoch, and tells the other replicas of each advance.
func (m *maintenance) continueArchive(ctx context.Context) {
	peers := &archivePeers{maintenance: m}
	takeover := m.server.NewArchiveTakeover(peers)
	for clock.Sleep(ctx, archiveInterval) == nil {
		archived, err := takeover.Advance(ctx)
		if err != nil && ctx.Err() == nil {
			m.logger.Warn("the progress of WAL archiving is not tracked", "error", err)
		} else if archived.Compare(peers.announced) > 0 {
			peers.announced = archived
			peers.ExchangePositions(ctx)
		}
	}
}

// archivePeers implements postgres.ArchivePeers.
type archivePeers struct {
	*maintenance
	announced domain.Position
}

func (p *archivePeers) ExchangePositions(ctx context.Context) (reachable []string, unreachableCount int) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var mutex sync.Mutex
	p.runForEachPeer(func(peer inventory.Agent) {
		reply, err := callPeer(ctx, p.agent, peer.Name, api.ExchangeArchivedPosition, &api.ArchivedPosition{Resource: p.resource, Position: p.announced})
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case err != nil:
			unreachableCount++
			return
		case peer.Site == p.agent.config.Site:
			reachable = slices.Insert(reachable, 0, peer.Name)
		default:
			reachable = append(reachable, peer.Name)
		}
		// The next Advance reports an error of the local file.
		_, _ = p.server.MergeArchivedPosition(reply.Position)
	})
	return reachable, unreachableCount
}

func (p *archivePeers) ReadSegmentChunk(ctx context.Context, peer, name string, offset domain.LSN) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, segmentChunkTimeout)
	defer cancel()
	chunk, err := callPeer(ctx, p.agent, peer, api.ReadSegmentChunk, &api.SegmentRequest{Resource: p.resource, Name: name, Offset: offset})
	if err != nil {
		return nil, err
	}
	return chunk.Content, nil
}

func (a *agent) exchangeArchivedPosition(ctx context.Context, request *api.ArchivedPosition) (*api.ArchivedPosition, error) {
	m, err := a.findMaintenance(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	position, err := m.server.MergeArchivedPosition(request.Position)
	return &api.ArchivedPosition{Resource: request.Resource, Position: position}, err
}

func (a *agent) readSegmentChunk(ctx context.Context, request *api.SegmentRequest) (*api.SegmentChunk, error) {
	m, err := a.findMaintenance(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	content, err := m.server.ReadSegmentChunk(request.Name, request.Offset)
	return &api.SegmentChunk{Content: content}, err
}
