package rpc_test

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

func TestCallsAvoidASilentPathUntilItAnswers(t *testing.T) {
	procedure := rpc.NewUnary[struct{}, string](rpc.ReadHostLoad.Path, identity.RoleAgent)
	var listeners []net.Listener
	var addresses []string
	for range 2 {
		listener, err := loopback.Listen()
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	client := rpc.NewClient(identitytest.NewNode(identity.RoleAgent, "caller", "north"))
	defer client.Close()
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, index := range []int{1, 0} {
		mux := http.NewServeMux()
		procedure.Register(mux, func(context.Context, *struct{}) (*string, error) { return &addresses[index], nil })
		servers.Go(func() {
			assert.NoError(t, rpc.Serve(t.Context(), listeners[index], identitytest.NewNode(identity.RoleAgent, "peer", "ridge"), mux))
		})
		require.Eventually(t, func() bool {
			// A handshake on the silent path takes longer to fail.
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			address, err := procedure.CallNode(ctx, client, addresses, &struct{}{})
			return err == nil && *address == addresses[index]
		}, time.Minute, 10*time.Millisecond, "path %d", index)
	}
}
