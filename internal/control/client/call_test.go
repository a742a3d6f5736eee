package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
	"siteshift.example/siteshift/test/stopwatch"
)

// runSlowAction calls a control node that needs actionDuration, and that meanwhile delays every other answer by answerDelay.
func runSlowAction(t *testing.T, actionDuration, answerDelay time.Duration) (elapsed time.Duration, err error) {
	t.Parallel()
	var getElapsed atomic.Pointer[func() time.Duration]
	mux := http.NewServeMux()
	rpc.GetStatus.Register(mux, func(context.Context, *api.GetStatusRequest) (*api.Status, error) {
		return &api.Status{IsLinkUp: true}, nil
	})
	rpc.Evacuate.Register(mux, func(ctx context.Context, _ *api.EvacuateRequest) (*api.Evacuation, error) {
		getElapsed.Store(new(stopwatch.Start(t)))
		return &api.Evacuation{}, clock.Sleep(ctx, actionDuration)
	})
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if getElapsed.Load() != nil {
			_ = clock.Sleep(t.Context(), answerDelay)
		}
		mux.ServeHTTP(writer, request)
	})
	listener, err := loopback.Listen()
	require.NoError(t, err)
	go func() {
		_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleControl, "control", "north"), handler)
	}()
	operator := New(map[domain.Site][]string{"north": {listener.Addr().String()}}, identitytest.NewUser(identity.RoleAdmin))
	defer operator.Close()
	_, err = CallWithoutTimeout(t.Context(), operator, rpc.Evacuate, &api.EvacuateRequest{})
	require.NotNil(t, getElapsed.Load(), "the action has not reached the control node: %v", err)
	return (*getElapsed.Load())(), err
}

func TestAnActionEndsIfItsControlNodeFallsSilent(t *testing.T) {
	elapsed, err := runSlowAction(t, 4*silenceTimeout, time.Hour)
	require.ErrorAs(t, err, new(SilenceError))
	require.Less(t, elapsed, silenceTimeout+time.Second)
}

func TestAnActionOutlastsTheSilenceTimeoutWhileItsControlNodeAnswersLate(t *testing.T) {
	_, err := runSlowAction(t, silenceTimeout+2*time.Second, silenceTimeout/4)
	require.NoError(t, err)
}

func TestAnActionEndsIfItsAgentFallsSilent(t *testing.T) {
	t.Parallel()
	listener, err := loopback.Listen()
	require.NoError(t, err)
	go func() {
		_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleAgent, "agent", "north"),
			http.HandlerFunc(func(http.ResponseWriter, *http.Request) { _ = clock.Sleep(t.Context(), 4*silenceTimeout) }))
	}()
	control := rpc.NewClient(identitytest.NewNode(identity.RoleControl, "control", "north"))
	defer control.Close()
	_, err = CallWhileAnswering(t.Context(), control, []string{listener.Addr().String()}, rpc.MovePrimaries, &api.EvacuateRequest{})
	require.ErrorAs(t, err, new(SilenceError))
}
