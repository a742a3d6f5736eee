package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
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
			report := api.ProxyReport{Instances: map[string]api.InstanceCount{"orders": {Healthy: step.healthyCount}}, Strata: map[string]api.Strata{"shifting": {}, "pending": {}}}
			sender.trimReport(step.address, &report)
			require.Equal(t, map[string]api.Strata{"shifting": {}}, report.Strata)
			require.Equal(t, []bool{step.expectsInstances, !step.expectsInstances}, []bool{report.Instances != nil, report.KeepsInstances}, step.name)
			if !step.isLost {
				sender.applyReceipt(step.address, api.ReportReceipt{SampledBatches: []string{"shifting"}, HasInstances: !step.hasRestarted})
			}
		}
	})
}
