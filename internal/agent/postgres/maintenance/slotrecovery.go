package maintenance

import (
	"context"
	"errors"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/postgres"
	"siteshift.example/siteshift/internal/agent/postgres/archive"
	"siteshift.example/siteshift/internal/agent/postgres/slots"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// requestSlots implements postgres.SlotRequester.
func (m *Maintainer) requestSlots(ctx context.Context, excludedNames []string) <-chan []postgres.PeerSlot {
	answers := make(chan []postgres.PeerSlot)
	go func() {
		defer close(answers)
		m.runForEachPeer(func(peer inventory.Agent) {
			reply, err := peers.Call(ctx, m.Peers, peer.Name, rpc.ReadSlotOffers, &api.SlotOfferRequest{Resource: m.Resource, ExcludedNames: excludedNames})
			if err != nil {
				m.Logger.Debug("a replica has not offered its slots", "agent", peer.Name, "error", err)
				return
			}
			host := slots.Host{DownloadSegment: func(ctx context.Context, name string, size domain.LSN) ([]byte, error) {
				// The promotion waits for it, so it is not paced.
				return archive.DownloadSegment(ctx, &archivePeers{Maintainer: m}, peer.Name, name, size)
			}}
			var answer []postgres.PeerSlot
			for _, offer := range reply.Offers {
				answer = append(answer, postgres.PeerSlot{SlotOffer: offer, Host: host})
			}
			select {
			case answers <- answer:
			case <-ctx.Done():
			}
		})
	}()
	return answers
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
