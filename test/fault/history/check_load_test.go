package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckerJudgesALoadFromTheIntendedStart(t *testing.T) {
	for name, example := range map[string]struct {
		// The rollback lasts from 1 s to 20 s.
		end, latency time.Duration
		faults       []Fault
		expected     []Rule
	}{
		"within the limit":      {end: 10 * time.Second, latency: MaxStall - time.Second},
		"during the command":    {end: 10 * time.Second, latency: MaxStall + time.Second, expected: []Rule{RuleLoadStall}},
		"in its aftermath":      {end: 35 * time.Second, latency: MaxStall + time.Second, expected: []Rule{RuleLoadStall}},
		"after its aftermath":   {end: 40 * time.Second, latency: MaxStall + time.Second},
		"after a lost majority": {end: 10 * time.Second, latency: MaxStall + time.Second, faults: []Fault{{Interval: Interval{0, time.Minute}, ExemptsStall: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			h := buildBusyHistory(example.faults)
			h.Overloads = []Interval{{0, h.Duration}}
			addClient(h, Operation{Resource: "db", Kind: KindAppend, Address: ridgeProxy + ":1"}, func(o *Operation) {
				if o.DueAt = o.Start; o.overlaps(Interval{example.end, example.end + operationInterval}) {
					o.DueAt = o.End - example.latency
				}
			})
			report := Check(h)
			require.Equal(t, example.expected, slices.Sorted(maps.Keys(report.ViolationCounts)), report)
			require.Equal(t, example.latency, report.MaxLoadLatency)
		})
	}
}
