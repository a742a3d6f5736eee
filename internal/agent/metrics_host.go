package agent

import (
	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/monitoring"
)

var (
	slowHostMetric  = monitoring.NewGauge("host_slow", "1 while the component of the agent's host is clearly slower than a peer's.", "component")
	hostMovesMetric = monitoring.NewCounter("host_moves_total", "Primaries that have left the agent's host because it was slow.")
)

func (a *agent) collectHostMetrics(scrape monitoring.Scrape) {
	slowness := a.getSlowness()
	for _, component := range []api.HostComponent{api.HostCPU, api.HostDisk, api.HostNetwork} {
		scrape.AddFlag(slowHostMetric, slowness != nil && slowness.Component == component, string(component))
	}
	a.hostHealth.mutex.Lock()
	defer a.hostHealth.mutex.Unlock()
	scrape.AddValue(hostMovesMetric, float64(a.hostHealth.moveCount))
}
