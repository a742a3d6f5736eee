package httpproxy

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	// droppedBaggageLifetime is the time after its last call without baggage for which an edge is reported.
	droppedBaggageLifetime = 5 * time.Minute
	// maxDroppedBaggageCount is the number of those edges that a report holds, the busiest first.
	maxDroppedBaggageCount = 32
)

// droppedBaggageTable counts the calls without baggage by caller and callee. Both are names from the
// inventory, which bounds its size.
type droppedBaggageTable struct {
	mutex   sync.Mutex
	entries map[[2]string]droppedBaggageEntry
}

type droppedBaggageEntry struct {
	callCount    uint64
	lastCallTime time.Time
}

func (t *droppedBaggageTable) recordCall(caller, callee string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := [2]string{caller, callee}
	t.entries[key] = droppedBaggageEntry{callCount: t.entries[key].callCount + 1, lastCallTime: time.Now()}
}

func (t *droppedBaggageTable) listRecentEdges() (edges []api.DroppedBaggage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ [2]string, entry droppedBaggageEntry) bool {
		return time.Since(entry.lastCallTime) > droppedBaggageLifetime
	})
	for key, entry := range t.entries {
		edges = append(edges, api.DroppedBaggage{Caller: key[0], Callee: key[1], CallCount: entry.callCount})
	}
	slices.SortFunc(edges, func(x, y api.DroppedBaggage) int { return cmp.Compare(y.CallCount, x.CallCount) })
	return edges[:min(len(edges), maxDroppedBaggageCount)]
}

// BuildRoutingReport returns what the proxy has observed about pinned operations, baggage and streams.
func (p *Proxy) BuildRoutingReport() api.RoutingReport {
	report := api.RoutingReport{DroppedBaggage: p.droppedBaggage.listRecentEdges(), RemainingStreams: p.streams.countRemainingStreams()}
	report.SustainedFallbacks = p.exchange.detector.ListSustained(time.Now())
	peers := p.configuration.Load().peers
	report.IsOtherSiteUnreachable = len(peers) > 1 && !peers[:len(peers)-1].hasUsableUpstream()
	for _, counters := range p.state.Load().operations {
		if traffic := counters.copyTraffic(); traffic.Source.RequestCount+traffic.Target.RequestCount > 0 {
			report.Operations = append(report.Operations, traffic)
		}
	}
	return report
}
