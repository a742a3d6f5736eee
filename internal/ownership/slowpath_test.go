package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

// runWithPacketLoss runs for duration, or until the primary is deposed, and returns the elapsed time.
func (s *simulation) runWithPacketLoss(primary *machine, lossRate float64, duration time.Duration) time.Duration {
	start, store := s.now, s.stores[primary.site]
	for epoch := store.record.Epoch; s.now < start+duration && store.record.Epoch == epoch; s.runFor(time.Millisecond) {
		primary.isIsolated = s.random.Float64() < lossRate
	}
	return s.now - start
}

func TestAPrimaryThatLosesMostPacketsIsReplaced(t *testing.T) {
	t.Parallel()
	var delays []time.Duration
	for seed := range uint64(20) {
		s := newSimulation(seed)
		s.runFor(ownership.LeaseDuration)
		primary := s.findWritable()
		delays = append(delays, s.runWithPacketLoss(primary, 0.6, time.Minute))
		s.runWithPacketLoss(primary, 0.6, ownership.StallLimit)
		require.Empty(t, s.violation)
		require.NotContains(t, []string{"", primary.name}, s.stores["north"].record.Primary, "seed %d", seed)
	}
	slices.Sort(delays)
	require.Less(t, delays[len(delays)*3/4], 2*ownership.StallLimit, delays)
	require.Less(t, slices.Max(delays), 4*ownership.StallLimit, delays)
}

func TestAPrimaryThatLosesFewPacketsStays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSimulation(seed)
		s.runFor(ownership.LeaseDuration)
		require.Equal(t, time.Minute, s.runWithPacketLoss(s.findWritable(), 0.15, time.Minute))
	}
}

func TestAPrimaryThatIsCutOffForLessThanTheSuspicionTimeoutStays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		s := newSimulation(seed)
		primary, record := s.findWritable(), s.stores["north"].record
		for range 3 {
			s.runWithPacketLoss(primary, 0, ownership.StallLimit)
			s.runWithPacketLoss(primary, 1, 2*time.Second)
		}
		s.runWithPacketLoss(primary, 0, ownership.StallLimit)
		require.Equal(t, record, s.stores["north"].record)
	}
}

func TestAPrimaryWhoseHostRunsOnlyPartOfTheTimeStays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newSimulation(seed)
		s.runFor(ownership.LeaseDuration)
		primary, record := s.findWritable(), s.stores["north"].record
		for end := s.now + time.Minute; s.now < end; s.runFor(100 * time.Millisecond) {
			primary.isPaused = s.random.Float64() < 0.6
		}
		require.Equal(t, record, s.stores["north"].record)
	}
}

func TestAPrimaryWhoseGrantsAreLateLosesTheElection(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSimulation(seed)
		s.runFor(ownership.LeaseDuration)
		primary, store := s.findWritable(), s.stores["north"]
		slowHostFaults["late grants"](primary, true)
		require.True(t, s.runUntil(ownership.StallLimit, store.isElecting), s.violation)
		require.True(t, s.runUntil(ownership.StallLimit, func() bool { return !store.isElecting() }), s.violation)
		require.NotEqual(t, primary.name, store.record.Primary, "seed %d", seed)
	}
}
