package maintenance

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/archive"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// slotOfferTimeout limits how long a replica that does not answer delays a promotion, once one of the own site has answered.
	slotOfferTimeout = 2 * time.Second
	// firstSlotOfferTimeout limits the wait for that one. It delays no commit, since each needs a standby of the own site.
	firstSlotOfferTimeout = time.Minute
	slotOfferRetryDelay   = 100 * time.Millisecond
)

// slotOfferRound decides how long each peer is asked for its slots.
type slotOfferRound struct {
	ctx            context.Context
	cancel         context.CancelFunc
	startedAt      time.Time
	hasLocalAnswer atomic.Bool
}

func startSlotOfferRound(ctx context.Context) *slotOfferRound {
	round := &slotOfferRound{startedAt: time.Now()}
	round.ctx, round.cancel = context.WithTimeout(ctx, firstSlotOfferTimeout)
	return round
}

// askPeer repeats the request to a peer of the own site until one of them has answered.
func (r *slotOfferRound) askPeer(isLocal bool, request func(context.Context) (isAnswered bool)) {
	for !request(r.ctx) {
		if !isLocal || r.hasLocalAnswer.Load() || clock.Sleep(r.ctx, slotOfferRetryDelay) != nil {
			return
		}
	}
	if isLocal && !r.hasLocalAnswer.Swap(true) {
		time.AfterFunc(slotOfferTimeout-time.Since(r.startedAt), r.cancel)
	}
}

// requestSlots implements postgres.SlotRequester.
func (m *Maintainer) requestSlots(ctx context.Context, excludedNames []string) <-chan []postgres.PeerSlot {
	answers, round := make(chan []postgres.PeerSlot), startSlotOfferRound(ctx)
	go func() {
		defer close(answers)
		defer round.cancel()
		m.runForEachPeer(func(peer inventory.Agent) {
			round.askPeer(peer.Site == m.Server.Agent.Site, func(ctx context.Context) bool {
				offered, err := m.readPeerSlots(ctx, peer.Name, excludedNames)
				if err != nil {
					m.Logger.Debug("a replica has not offered its slots", "agent", peer.Name, "error", err)
					// An error reply has no code, and an earlier release lacks the procedure.
					failure, hasCode := errors.AsType[*connect.Error](err)
					return !hasCode || failure.Code() == connect.CodeUnimplemented
				}
				select {
				case answers <- offered:
				case <-ctx.Done():
				}
				return true
			})
		})
	}()
	return answers
}

func (m *Maintainer) readPeerSlots(ctx context.Context, peer string, excludedNames []string) (offered []postgres.PeerSlot, err error) {
	reply, err := peers.Call(ctx, m.Peers, peer, rpc.ReadSlotOffers, &api.SlotOfferRequest{Resource: m.Resource, ExcludedNames: excludedNames})
	if err != nil {
		return nil, err
	}
	host := slots.Host{DownloadSegment: func(ctx context.Context, name string, size domain.LSN) ([]byte, error) {
		// The promotion waits for it, so it is not paced.
		return archive.DownloadSegment(ctx, &archivePeers{Maintainer: m}, peer, name, size)
	}}
	for _, offer := range reply.Offers {
		offered = append(offered, postgres.PeerSlot{SlotOffer: offer, Host: host})
	}
	return offered, nil
}

func (s Service) readSlotOffers(ctx context.Context, request *api.SlotOfferRequest) (*api.SlotOffers, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	offers, err := m.Server.Slots.ReadOffers(request.ExcludedNames)
	// A rewind replaces the histories, by which an offer names its position. The check follows the reads, since one may begin at any time.
	if m.Server.IsEmpty() {
		return nil, errors.New("the replica is empty, or is being rebuilt")
	}
	return &api.SlotOffers{Offers: offers}, err
}
