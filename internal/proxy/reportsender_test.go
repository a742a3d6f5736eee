package proxy

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

func TestReportOmitsWhatTheControlNodeDoesNotNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := reportSender{sampledBatches: []string{"shifting"}}
		for _, step := range []struct {
			name, address                          string
			healthyCount                           int
			delay                                  time.Duration
			isLost, hasRestarted, expectsInstances bool
		}{
			{name: "first", address: "a", expectsInstances: true},
			{name: "unchanged", address: "a"},
			{name: "changed", address: "a", healthyCount: 1, isLost: true, expectsInstances: true},
			{name: "after a loss", address: "a", healthyCount: 1, expectsInstances: true},
			{name: "other node", address: "b", healthyCount: 1, expectsInstances: true},
			{name: "restart", address: "b", healthyCount: 1, hasRestarted: true},
			{name: "after a restart", address: "b", healthyCount: 1, expectsInstances: true},
			{name: "periodic", address: "b", healthyCount: 1, delay: instancesRepeatInterval, expectsInstances: true},
		} {
			time.Sleep(step.delay)
			report := api.ProxyReport{
				Instances: map[string]api.InstanceCount{"orders": {Healthy: step.healthyCount}}, Strata: map[string]api.Strata{"shifting": {}, "pending": {}},
			}
			sender.trimReport(step.address, &report)
			require.Equal(t, map[string]api.Strata{"shifting": {}}, report.Strata)
			require.Equal(t, []bool{step.expectsInstances, !step.expectsInstances}, []bool{report.Instances != nil, report.KeepsInstances}, step.name)
			if !step.isLost {
				sender.applyReceipt(step.address, api.ReportReceipt{SampledBatches: []string{"shifting"}, HasInstances: !step.hasRestarted})
			}
		}
	})
}

func TestCallCountsOfAFailedReportAreDeliveredOnce(t *testing.T) {
	var attemptCount, callCount atomic.Int64
	mux := http.NewServeMux()
	rpc.ReportProxy.Register(mux, func(_ context.Context, report *api.ProxyReport) (*api.ReportReceipt, error) {
		if attemptCount.Add(1) == 2 {
			return nil, errors.New("the control node is overloaded")
		}
		for _, edge := range slices.Concat(report.Edges, report.InboundCalls) {
			callCount.Add(edge.CallCount)
		}
		return &api.ReportReceipt{}, nil
	})
	listener, err := loopback.Listen()
	require.NoError(t, err)
	go func() {
		_ = rpc.Serve(t.Context(), listener, identitytest.NewNode(identity.RoleControl, "control", "north"), mux)
	}()
	sender := reportSender{client: rpc.NewClient(identitytest.NewNode(identity.RoleProxy, "proxy", "north"))}
	for range 4 {
		sender.sendReport(t.Context(), listener.Addr().String(),
			api.ProxyReport{Edges: []api.EdgeCount{{CallCount: 1}}, InboundCalls: []api.EdgeCount{{CallCount: 10}}})
	}
	require.EqualValues(t, 44, callCount.Load())
}
