package client

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugAnActionNeverEndsIfItsControlNodeFallsSilent(t *testing.T) {
	t.Parallel()
	paused, pause := context.WithCancel(t.Context())
	defer pause()
	mux := http.NewServeMux()
	rpc.GetStatus.Register(mux, func(ctx context.Context, _ *api.GetStatusRequest) (*api.Status, error) {
		if paused.Err() != nil {
			<-ctx.Done()
		}
		return &api.Status{IsLinkUp: true}, ctx.Err()
	})
	rpc.Evacuate.Register(mux, func(ctx context.Context, _ *api.EvacuateRequest) (*api.Evacuation, error) {
		pause()
		<-ctx.Done()
		return nil, ctx.Err()
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleControl, "control", "north"), mux)
	}()
	operator := New(map[domain.Site][]string{"north": {listener.Addr().String()}}, identitytest.NewUser(identity.RoleAdmin))
	defer operator.Close()
	results := make(chan error, 1)
	go func() {
		_, err := CallWithoutTimeout(t.Context(), operator, rpc.Evacuate, &api.EvacuateRequest{})
		results <- err
	}()
	select {
	case <-paused.Done():
	case err := <-results:
		require.FailNow(t, "the action has not reached the control node", "%v", err)
	}
	time.Sleep(silenceTimeout + time.Second)
	knownbug.Expect(t, "H96", len(results) == 0, "the call still waits after the silence timeout")
}
