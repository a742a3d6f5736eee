package distribution

import (
	"context"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/knownbug"
	"siteshift.example/siteshift/test/loopback"
)

func TestAProxyStoresNoPasswordOfTheInventory(t *testing.T) {
	inv, err := inventory.Load("../../../docs/examples/inventory.yaml")
	require.NoError(t, err)
	index := slices.IndexFunc(inv.Resources, func(resource inventory.Resource) bool { return resource.Cache })
	inv.Resources[index].Settings, inv.Security.CredentialsDirectory = map[string]string{"requirepass": "secret"}, t.TempDir()
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	var document *inventory.Document
	mux, control, proxyName := http.NewServeMux(), inv.Controls[0], inv.Proxies[0].Name
	rpc.PollInventory.Register(mux, func(ctx context.Context, request *rpc.PollInventoryRequest) (*rpc.PollInventoryResponse, error) {
		if request.Version == document.Version {
			<-ctx.Done()
		}
		return &rpc.PollInventoryResponse{Update: &inventory.Update{Document: *document}}, nil
	})
	listeners := make([]net.Listener, len(inv.Controls))
	for index := range listeners {
		listeners[index], err = loopback.Listen()
		require.NoError(t, err)
		inv.Controls[index].API.Address = listeners[index].Addr().String()
	}
	document = inv.Encode()
	document.Version = 1
	for _, listener := range listeners {
		tasks.Go(func() {
			_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleControl, control.Name, control.Site), mux)
		})
	}
	path, restarted := getCopyPath(inv, proxyName), inventory.NewLive(inv)
	require.NoError(t, os.MkdirAll(inv.GetCredentialDirectory(proxyName), 0o700))
	tasks.Go(func() {
		Maintain(t.Context(), inventory.NewLive(inv), identitytest.NewNode(identity.RoleProxy, proxyName, control.Site))
	})
	require.Eventually(t, func() bool { return installCopy(restarted, path) == nil }, time.Minute, 10*time.Millisecond)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Zero(t, info.Mode().Perm()&0o077, "other users may read the copy")
	knownbug.Expect(t, "S27", restarted.Get().Resources[index].Settings["requirepass"] == "secret", "the proxy's copy has the password of a Redis")
}
