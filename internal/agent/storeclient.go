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

// relayUpdateRecordProcedure has a local peer call rpc.UpdateRecord for an agent that is cut off from its control nodes.
var relayUpdateRecordProcedure = rpc.NewUnary[api.UpdateRecordRequest, api.UpdateRecordResponse]("/siteshift.v1.Agent/RelayUpdateRecord", rpc.Agent)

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
// An agent that hears no control node first asks its local peers to relay the call.
func (s *storeClient) submitTransition(ctx context.Context, r *replica, transition ownership.Transition) ownership.Record {
	request := &api.UpdateRecordRequest{Resource: r.resource, Transition: transition, LocalPeers: r.listLocalPeers()}
	if s.isUnreachable() {
		for _, peer := range request.LocalPeers {
			callContext, cancel := context.WithTimeout(ctx, storeCallTimeout)
			response, err := callPeer(callContext, r.agent, peer, relayUpdateRecordProcedure, request)
			cancel()
			if err == nil {
				return response.Record
			}
		}
	}
	response, err := s.updateRecord(ctx, request)
	if err != nil {
		return ownership.Record{}
	}
	return response.Record
}

// updateRecord calls one control node. After a failure, the next call goes to another.
func (s *storeClient) updateRecord(ctx context.Context, request *api.UpdateRecordRequest) (*api.UpdateRecordResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	index := s.preferred.Load()
	response, err := rpc.UpdateRecord.Call(ctx, s.client, s.addresses[index], request)
	if err != nil {
		s.preferred.CompareAndSwap(index, (index+1)%int32(len(s.addresses)))
	}
	return response, err
}

// relayUpdateRecord serves relayUpdateRecordProcedure.
func (a *agent) relayUpdateRecord(ctx context.Context, request *api.UpdateRecordRequest) (*api.UpdateRecordResponse, error) {
	caller := rpc.GetCaller(ctx)
	if caller.Site != a.config.Site || !a.findResource(request.Resource).IsReplicaAgent(caller.Subject) {
		return nil, rpc.DenyCaller(ctx, "change the record of resource %q at site %s, where it holds no replica", request.Resource, a.config.Site)
	}
	// The control node then checks the caller against its own inventory, which may be newer.
	request.LocalPeers = append(request.LocalPeers, caller.Name)
	return a.store.updateRecord(ctx, request)
}
