package maintenance

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
)

func TestAHandoffWaitsForATargetThatRestartsToLoadASlot(t *testing.T) {
	source := preflight.Profile{Usage: &preflight.Usage{Slots: []preflight.Slot{{Name: "decoder", IsLogical: true}}}}
	for _, isTarget := range []bool{true, false} {
		findings, err := checkProfile(source, preflight.Profile{}, "ridge-agent-1", isTarget)
		require.Error(t, err)
		require.Equal(t, isTarget, preflight.IsBlockedOnlyBySlotCopies(findings))
	}
}

func TestOnlyAnAnswerShowsThatTheTargetReceivesUnloggedPages(t *testing.T) {
	mux := http.NewServeMux()
	rpc.StageUnloggedPages.Register(mux, func(context.Context, *api.UnloggedPages) (*api.Empty, error) {
		return nil, errors.New("no resource")
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	credential := identitytest.NewNode(identity.RoleAgent, "target", "ridge")
	go func() { _ = rpc.Serve(t.Context(), listener, credential, mux) }()
	target := inventory.Agent{Node: inventory.Node{Name: "target"}}
	target.API.Address = listener.Addr().String()
	client := peers.Client{Inventory: inventory.NewLive(&inventory.Inventory{Agents: []inventory.Agent{target}}), RPC: rpc.NewClient(credential)}
	defer client.RPC.Close()

	ctx, cancel := context.WithCancel(t.Context())
	findings, err := checkPageReceiver(ctx, client, target.Name, []string{"scratch"})
	cancel()
	require.NoError(t, err)
	require.Empty(t, findings)
	_, err = checkPageReceiver(ctx, client, target.Name, []string{"scratch"})
	require.ErrorIs(t, err, context.Canceled)
}

func TestAnIncompleteCheckIsRetriedWithABackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 130*time.Second)
		defer cancel()
		var checkSeconds []float64
		startedAt := time.Now()
		repeatCheck(ctx, func() error {
			checkSeconds = append(checkSeconds, time.Since(startedAt).Seconds())
			if checkCount := len(checkSeconds); checkCount <= 5 || checkCount == 7 {
				return context.DeadlineExceeded
			}
			return nil
		})
		require.Equal(t, []float64{2, 4, 8, 16, 32, 62, 92, 94, 124}, checkSeconds)
	})
}
