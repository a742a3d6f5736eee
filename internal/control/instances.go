package control

import (
	"time"

	"siteshift.example/siteshift/api"
)

// countInstancesLocked returns the highest count that a reachable proxy reports for each service, so
// that one proxy with a broken network cannot block a step.
func (t *reportTable) countInstancesLocked() map[string]api.InstanceCount {
	counts := map[string]api.InstanceCount{}
	for _, proxy := range t.proxies {
		if time.Since(proxy.receivedAt) >= proxySilenceTimeout {
			continue
		}
		for service, count := range proxy.report.Instances {
			counts[service] = api.InstanceCount{Total: max(counts[service].Total, count.Total), Healthy: max(counts[service].Healthy, count.Healthy)}
		}
	}
	return counts
}
