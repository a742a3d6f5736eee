package distribution

import (
	"context"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

func TestProxyAcknowledgesOnlyASavedVersion(t *testing.T) {
	inv, err := inventory.Load("../../../docs/examples/inventory.yaml")
	require.NoError(t, err)
	listeners := make([]net.Listener, len(inv.Controls))
	for index := range listeners {
		listeners[index], err = loopback.Listen()
		require.NoError(t, err)
		inv.Controls[index].API.Address = listeners[index].Addr().String()
	}
	control, proxyName := inv.Controls[0], inv.Proxies[0].Name
	inv.Security.CredentialsDirectory = t.TempDir()
	document := inv.Encode()
	document.Version = 3
	live, mux, acknowledged := inventory.NewLive(inv), http.NewServeMux(), make(chan uint64)
	rpc.PollInventory.Register(mux, func(ctx context.Context, request *rpc.PollInventoryRequest) (*rpc.PollInventoryResponse, error) {
		select {
		case acknowledged <- request.Version:
		case <-ctx.Done():
		}
		return &rpc.PollInventoryResponse{Update: &inventory.Update{Document: *document}}, nil
	})
	// A directory at the copy's path makes each save fail.
	path := getCopyPath(inv, proxyName)
	require.NoError(t, os.MkdirAll(path, 0o700))
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	for _, listener := range listeners {
		tasks.Go(func() {
			_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleControl, control.Name, control.Site), mux)
		})
	}
	tasks.Go(func() { Maintain(t.Context(), live, identitytest.NewNode(identity.RoleProxy, proxyName, control.Site)) })
	require.Equal(t, []uint64{0, 0}, []uint64{<-acknowledged, <-acknowledged})
	require.EqualValues(t, 3, live.Get().Version)

	require.NoError(t, os.Remove(path))
	for version := range acknowledged {
		if version == 3 {
			break
		}
	}
	restarted := inventory.NewLive(inv)
	require.NoError(t, installCopy(restarted, path))
	require.EqualValues(t, 3, restarted.Get().Version)
}
