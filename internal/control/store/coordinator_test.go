package store

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

func TestTheCoordinatorStartsANodeWhoseDiskCheckOutlastsACall(t *testing.T) {
	t.Parallel()
	listener, err := loopback.Listen()
	require.NoError(t, err)
	address, credential := listener.Addr().String(), identitytest.NewNode(identity.RoleControl, "control", "north")
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	mux := http.NewServeMux()
	reportStatusProcedure.Register(mux, func(ctx context.Context, request *statusRequest) (_ *nodeStatus, err error) {
		if request.Prepare {
			err = clock.Sleep(ctx, peerCallTimeout+500*time.Millisecond)
		}
		return &nodeStatus{Name: "control", Address: address, PeerAddresses: []string{address}, Phase: phaseWaiting, Ticket: "ticket"}, err
	})
	startMemberProcedure.Register(mux, func(context.Context, *startOrder) (*api.Empty, error) {
		cancel()
		return &api.Empty{}, nil
	})
	var server sync.WaitGroup
	defer server.Wait()
	server.Go(func() { _ = rpc.Serve(ctx, listener, credential, mux) })

	node := inventory.Control{Node: inventory.Node{Name: "control", Site: "north"}, PeerAddress: address}
	coordinator := &Store{self: node, nodes: []inventory.Control{node}, phase: phaseWaiting, peerClient: rpc.NewClient(credential)}
	defer coordinator.peerClient.Close()
	coordinator.runCoordinator(ctx)
	require.ErrorIs(t, ctx.Err(), context.Canceled, "the node has got no start order")
}
