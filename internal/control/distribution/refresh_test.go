package distribution

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

func TestRefreshInstallsTheCurrentVersionDespiteASilentControlNode(t *testing.T) {
	inv, err := inventory.Load("../../../docs/examples/inventory.yaml")
	require.NoError(t, err)
	var listener net.Listener
	for index, control := range inv.Controls {
		if control.Site == inv.SourceSite {
			listener, err = loopback.Listen()
			require.NoError(t, err)
			defer listener.Close()
			inv.Controls[index].API.Address = listener.Addr().String()
		}
	}
	current, document := inventory.NewLive(inv), inv.Encode()
	document.Version = 3
	require.NoError(t, current.Install(document))
	live, mux := inventory.NewLive(inv), http.NewServeMux()
	rpc.PollInventory.Register(mux, NewFeed(current, "control").ServePoll)
	go func() {
		_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleControl, "control", inv.SourceSite), mux)
	}()
	RefreshInventory(t.Context(), live, identitytest.NewNode(identity.RoleProxy, "proxy", inv.SourceSite))
	require.EqualValues(t, 3, live.Get().Version)
}
