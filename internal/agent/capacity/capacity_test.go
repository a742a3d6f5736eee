package capacity

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/demand"
	"siteshift.example/siteshift/internal/ownership"
)

func TestOnlyATargetThatCannotKeepUpExceedsTheBudget(t *testing.T) {
	for name, test := range map[string]struct {
		editMove      func(*Move)
		expectedCause string
	}{
		"equal hosts":            {func(*Move) {}, ""},
		"an older target agent":  {func(m *Move) { m.Target = api.HostLoad{} }, ""},
		"one saturated host":     {func(m *Move) { m.Source.BusyCoreCount, m.Target.BusyCoreCount, m.Target.BootID = 8, 8, m.Source.BootID }, ""},
		"a small server":         {func(m *Move) { m.ServerCoreCount, m.Target.BusyCoreCount = 0.1, 7.9 }, ""},
		"a slightly slower disk": {func(m *Move) { m.Target.FlushLatency = 10 * time.Millisecond }, ""},
		"a server at capacity":   {func(m *Move) { m.ServerCoreCount, m.Source.BusyCoreCount = 6, 7.6 }, "cores of the target's host"},
		"a busy target":          {func(m *Move) { m.Target.BusyCoreCount = 7 }, "cores of the target's host"},
		"slow processors":        {func(m *Move) { m.Target.WorkDuration *= 3 }, "cores of the target's host"},
		"a fast data disk":       {func(m *Move) { m.Target.DataFlushLatency = 10 * time.Millisecond }, ""},
		"a slow data disk":       {func(m *Move) { m.Target.DataFlushLatency, m.Target.BootID = dataFlushTimeout, m.Source.BootID }, "data directory"},
		"a slow disk":            {func(m *Move) { m.Target.FlushLatency = 60 * time.Millisecond }, "a flush takes 60ms"},
	} {
		move := Move{
			Source:          api.HostLoad{BootID: "a", CoreCount: 8, BusyCoreCount: 3, WorkDuration: time.Millisecond, FlushLatency: time.Millisecond},
			Target:          api.HostLoad{BootID: "b", CoreCount: 8, BusyCoreCount: 0.5, WorkDuration: time.Millisecond, FlushLatency: time.Millisecond},
			ServerCoreCount: 2, Demand: demand.Status{ActiveCount: 100, SessionCount: 100, RequestsPerSecond: 2500, BusyCount: 10},
		}
		test.editMove(&move)
		delay, cause := move.PredictBacklog()
		if test.expectedCause == "" {
			require.Less(t, delay, 250*time.Millisecond, name)
		} else {
			require.Greater(t, delay, ownership.StallLimit/2, name)
			require.Contains(t, cause, test.expectedCause, name)
		}
	}
}

// The figures are those of bench/peak on four cores, where the clients then waited for 1.8 s.
func TestAThousandSessionsAtFourFifthsOfTheCapacityFitTheBudget(t *testing.T) {
	move := Move{
		Source: api.HostLoad{BootID: "a", CoreCount: 4, BusyCoreCount: 2.85}, Target: api.HostLoad{BootID: "b", CoreCount: 4, BusyCoreCount: 0.36},
		ServerCoreCount: 2.39, FirstUseCount: 9927, Demand: demand.Status{ActiveCount: 1000, SessionCount: 1000, RequestsPerSecond: 4781, BusyCount: 60},
	}
	delay, _ := move.PredictBacklog()
	require.InEpsilon(t, 1800*time.Millisecond, delay, 0.25)
	move.KeepsCaches = true
	delay, _ = move.PredictBacklog()
	require.Less(t, delay, time.Second/2)
}

func TestTheProbeOfADataDirectoryLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	require.Positive(t, MeasureDataFlush(directory, false))
	require.NoError(t, os.Remove(directory))
}
