package agent

import (
	"context"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// storeCallTimeout is short because a paused control node must not use up a handoff's stall budget.
const storeCallTimeout = 400 * time.Millisecond

// storeSilenceTimeout outlasts the search for a control node that answers.
const storeSilenceTimeout = 10 * time.Second

// storeClient calls the site store through the control node that answered last.
type storeClient struct {
	client    *rpc.Client
	addresses []string
	preferred atomic.Int32
	// lastContact is when a control node last sent a snapshot or a heartbeat.
	lastContact atomic.Pointer[time.Time]
}

func newStoreClient(inv *inventory.Inventory, site domain.Site, credential *identity.Identity) *storeClient {
	return &storeClient{client: rpc.NewClient(credential), addresses: inv.ListControlAddresses(site, site)}
}

func (s *storeClient) recordContact() { s.lastContact.Store(new(time.Now())) }

// isUnreachable is false before the first contact.
func (s *storeClient) isUnreachable() bool {
	last := s.lastContact.Load()
	return last != nil && time.Since(*last) > storeSilenceTimeout
}

// submitTransition returns the record after the transition, or the zero record if the call failed.
// The next call then goes to another control node.
func (s *storeClient) submitTransition(ctx context.Context, r *replica, transition ownership.Transition) ownership.Record {
	ctx, cancel := context.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	request := &api.UpdateRecordRequest{Resource: r.resource, Transition: transition, LocalPeers: r.listLocalPeers()}
	index := s.preferred.Load()
	response, err := rpc.UpdateRecord.Call(ctx, s.client, s.addresses[index], request)
	if err != nil {
		s.preferred.CompareAndSwap(index, (index+1)%int32(len(s.addresses)))
		return ownership.Record{}
	}
	return response.Record
}
