package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

// The operator names the primary before the event, and its agent decides some time after it.
func TestADetachKeepsOnlyAPrimaryThatHasEverySavedWrite(t *testing.T) {
	t.Parallel()
	events := []func(*machine){
		func(m *machine) { m.orderHandoff(ownership.HandoffOrder{}) },
		func(m *machine) { m.startSwitchover(t, true) },
		func(m *machine) { m.isIsolated = true },
		func(m *machine) {
			m.replaceLog(m.log[:1])
			m.crashServer()
			m.isPaused = true
		},
	}
	const seedCount = 120
	detachedCount := 0
	for seed := range uint64(seedCount) {
		s := newSimulation(seed)
		primary := s.findWritable()
		events[s.random.IntN(len(events))](primary)
		s.runFor(s.drawDuration(2 * time.Second >> s.random.IntN(6)))
		order := ownership.DetachOrder{Primary: primary.name, IsPrimary: true, IsAtOwningSite: true, Incarnation: primary.state.Incarnation}
		transition, err := order.ChooseTransition(s.stores["north"].record)
		s.runFor(s.drawDuration(50 * time.Millisecond))
		if err != nil || !s.applyTransition("north", primary.name, *transition).Detached {
			continue
		}
		detachedCount++
		primary.node = nil
		s.runFor(ownership.StallLimit)
		require.Empty(t, s.violation, "seed %d", seed)
		require.True(t, isPrefix(s.savedLog, primary.log), "seed %d", seed)
		require.Equal(t, primary.name, s.stores["north"].record.Primary, "seed %d", seed)
		require.Equal(t, ownership.RoleFollower, s.stores["ridge"].record.Role, "seed %d", seed)
	}
	require.Greater(t, detachedCount, seedCount/4)
}
