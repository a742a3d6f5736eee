package httpproxy

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// droppedBaggageLifetime is the time after its last call without baggage for which an edge is reported.
	droppedBaggageLifetime = 5 * time.Minute
	// maxDroppedBaggageCount is the number of those edges that a report holds, the busiest first.
	maxDroppedBaggageCount = 32
)

// operationCounters accumulates the calls of one pinned operation while its batch is shifting.
type operationCounters struct {
	mutex   sync.Mutex
	traffic api.OperationTraffic
}

// carryOperationCounters returns the counters of keys, and continues those that previous has.
func carryOperationCounters(previous map[domain.OperationKey]*operationCounters, keys []domain.OperationKey) map[domain.OperationKey]*operationCounters {
	next := map[domain.OperationKey]*operationCounters{}
	for _, key := range keys {
		next[key] = cmp.Or(previous[key], &operationCounters{traffic: api.OperationTraffic{Service: key.Service, Operation: key.Operation}})
	}
	return next
}

// recordOutcome adds one call to count, which is a field of o.traffic.
func (o *operationCounters) recordOutcome(count *api.OutcomeCount, isError bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if count.RequestCount++; isError {
		count.ErrorCount++
	}
}

// finishPinnedCall counts a call that an affinity rule matched, and mirrors it if its decision says so.
func (p *Proxy) finishPinnedCall(c *call, counters *operationCounters, isError bool) {
	if c.servingSite == p.inv.TargetSite {
		counters.recordOutcome(&counters.traffic.Target, isError)
		return
	}
	counters.recordOutcome(&counters.traffic.Source, isError)
	if c.decision.IsMirrored && !isError {
		p.startMirror(c, counters)
	}
}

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
	for _, counters := range p.state.Load().operations {
		counters.mutex.Lock()
		if traffic := counters.traffic; traffic.Source.RequestCount+traffic.Target.RequestCount > 0 {
			report.Operations = append(report.Operations, traffic)
		}
		counters.mutex.Unlock()
	}
	return report
}
